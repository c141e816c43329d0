// Keys on disk: one line of text, in a file that only those it was given to can read.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "seal/keys.h"

namespace tidelock::seal {

std::string to_text(const Keyring& keyring);
std::string to_text(const PrincipalKey& key);
std::string to_text(const Keyring& keyring, KeyRole lesser);  // All its keys must have roles.

// These throw an Error that never quotes the text.
Keyring parse_keyring(std::string_view text);
PrincipalKey parse_principal_key(std::string_view text);
RoleKeys parse_role_keys(std::string_view text);  // A cluster key is one too.

// These throw an Error if the file is missing, damaged, or open to other users. A file of root's
// may be readable by a group of ours, which is how Kubernetes mounts a Secret.
Keyring read_keyring(const std::filesystem::path& file);
PrincipalKey read_principal_key(const std::filesystem::path& file);

// The file may be that role's key, or the cluster key, of which only that role's share is returned.
RoleKeys read_role_keys(const std::filesystem::path& file, KeyRole role);

// `proxy.key` or `monitor.key`, in the cluster key's folder.
std::filesystem::path role_key_file(const std::filesystem::path& cluster_key, KeyRole lesser);
// What a process of that role should read. Where it could read the cluster key, another file would
// protect nothing, and would be one more to replace in a rotation.
std::filesystem::path key_file_for(const std::filesystem::path& cluster_key, KeyRole role);
bool is_role_key_file(const std::filesystem::path& file, KeyRole lesser);  // It may be damaged.

// Throws an Error if write_key_file() is bound to fail.
void require_writable(const std::filesystem::path& file);

// Creates or replaces `file`, atomically and durably. It keeps its owner, whose programs follow it.
// `text` comes from to_text(). Returns false, having changed nothing, if `may_write` says no.
// No other call changes the file between a yes and this write, and none waits for another.
bool write_key_file(
    const std::filesystem::path& file, std::string_view text,
    const std::function<bool()>& may_write = [] { return true; });

}  // namespace tidelock::seal
