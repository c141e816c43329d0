#include "seal/key_file.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "base/error.h"
#include "base/files.h"
#include "wire/codec.h"

namespace tidelock::seal {
namespace {

constexpr std::string_view kClusterLabel = "tidelock-cluster-key-3:";
// The same layout, but some key has roles. Release 0.2.0 would derive wrong keys from it.
constexpr std::string_view kClusterWithRolesLabel = "tidelock-cluster-key-4:";
constexpr std::string_view kProxyLabel = "tidelock-proxy-key-1:";
constexpr std::string_view kMonitorLabel = "tidelock-monitor-key-1:";
constexpr std::string_view kAnyClusterLabel = "tidelock-cluster-key-";
constexpr std::string_view kPrincipalLabel = "tidelock-principal-key-1:";
constexpr std::string_view kDraftInfix = ".draft-";
constexpr std::size_t kMaxFileSize = 4096;

std::string labelled(std::string_view label, const Bytes& encoded) {
  return fmt::format("{}{}\n", label, absl::WebSafeBase64Escape(encoded));
}

template <class T>
std::optional<T> unlabelled(std::string_view label, std::string_view text) {
  if (!text.starts_with(label)) return std::nullopt;
  std::string base64(text.substr(label.size()));
  absl::StripAsciiWhitespace(&base64);
  Bytes encoded;
  if (!absl::WebSafeBase64Unescape(base64, &encoded)) return std::nullopt;
  return wire::decode<T>(encoded);
}

std::string_view label_of(KeyRole lesser) {
  return lesser == KeyRole::kProxy ? kProxyLabel : kMonitorLabel;
}

std::optional<KeyRole> lesser_role_in(std::string_view text) {
  for (const KeyRole role : {KeyRole::kProxy, KeyRole::kMonitor}) {
    if (text.starts_with(label_of(role))) return role;
  }
  return std::nullopt;
}

[[noreturn]] void fail(std::string_view action, const std::filesystem::path& file) {
  throw Error("cannot {} the key file {}: {}", action, file.string(),
              std::generic_category().message(errno));
}

// Root may give a file to a group, for reading only.
bool is_given_by_root(const struct stat& file) {
  return file.st_uid == 0 && (file.st_mode & (S_IRWXG | S_IRWXO)) == S_IRGRP;
}

// A user other than root that has opened such a file is among those it was given to. Root can open
// anything, so it goes by the group, and takes a file that it could also write for a mistake.
bool is_private(const struct stat& file) {
  if (!is_given_by_root(file)) return (file.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  const bool our_group = file.st_gid == ::getegid() || ::group_member(file.st_gid) != 0;
  return ::geteuid() != 0 || (our_group && (file.st_mode & S_IWUSR) == 0);
}

// Editors add a byte order mark, and blank space.
std::string_view key_text_in(std::string_view saved) {
  if (saved.find('\0') != std::string_view::npos)
    throw Error("this is not UTF-8 text; save the key as UTF-8");
  const auto text =
      absl::StripAsciiWhitespace(absl::StripPrefix({saved.data(), saved.size()}, "\xEF\xBB\xBF"));
  return {text.data(), text.size()};
}

template <class T>
T read_key_file(const std::filesystem::path& file, T (*parse)(std::string_view)) {
  require_algorithms();
  // A platform can put a secret into a variable as easily as into a file. It must stay out of logs.
  for (const std::string_view label :
       {kPrincipalLabel, kClusterLabel, kClusterWithRolesLabel, kProxyLabel, kMonitorLabel}) {
    if (file.native().find(label) == std::string::npos) continue;
    throw Error("a key was given in place of a key file's name; put the key in a file");
  }
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) fail("open", file);
  const absl::Cleanup closer = [&] { ::close(descriptor); };

  struct stat status {};
  std::string text(kMaxFileSize, '\0');
  std::size_t size = 0;
  // A pipe can deliver it in pieces.
  while (const ssize_t got = ::read(descriptor, text.data() + size, text.size() - size)) {
    if (got < 0 && errno != EINTR) fail("read", file);
    if (got > 0) size += got;
  }
  if (::fstat(descriptor, &status) != 0) fail("read", file);
  if (!is_private(status)) {
    throw Error(
        "the key file {0} is open to other users; run: chmod 600 {0} (for a Kubernetes Secret, set "
        "defaultMode: 0440 and an fsGroup)",
        file.string());
  }
  text.resize(size);
  try {
    return parse(key_text_in(text));
  } catch (const Error& error) {
    throw Error("{}: {}", file.string(), error.what());
  }
}

struct Owner {
  uid_t user = 0;
  gid_t group = 0;
};

// The owner of the file that is there now, if that is another user.
std::optional<Owner> other_owner(const std::filesystem::path& file) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0 || status.st_uid == ::geteuid()) return std::nullopt;
  struct stat folder {};
  if (::stat(absolute(file).parent_path().c_str(), &folder) != 0) fail("write", file);
  if ((folder.st_mode & S_IWOTH) != 0 && folder.st_uid != status.st_uid) {
    throw Error(
        "{} is another user's, in a folder where anyone could have put it; nothing was changed",
        file.string());
  }
  return Owner{status.st_uid, status.st_gid};
}

// The programs that follow the file may be able to read it only through its group.
void keep_group_access(const std::filesystem::path& file, int draft) {
  struct stat status {};
  if (::stat(file.c_str(), &status) != 0 || !is_given_by_root(status)) return;
  if (set_owner(draft, 0, status.st_gid) != 0 ||
      set_mode(draft, status.st_mode & ACCESSPERMS) != 0) {
    fail("keep the group of", file);
  }
}

void delete_other_drafts(const std::filesystem::path& file, const std::filesystem::path& draft) {
  const std::string prefix = file.filename().string().append(kDraftInfix);
  const std::string own = draft.filename();
  std::error_code problem;
  for (const auto& entry :
       std::filesystem::directory_iterator(absolute(file).parent_path(), problem)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) && name.size() == own.size() && name != own) {
      ::unlink(entry.path().c_str());
    }
  }
  if (problem) throw Error("cannot read the folder of {}: {}", file.string(), problem.message());
}

}  // namespace

std::string to_text(const Keyring& keyring) {
  const bool has_roles = std::ranges::any_of(keyring.keys, &ClusterKey::has_roles);
  return labelled(has_roles ? kClusterWithRolesLabel : kClusterLabel, wire::encode(keyring));
}

std::string to_text(const Keyring& keyring, KeyRole lesser) {
  const RoleKeys keys = RoleKeys(keyring).reduced_to(lesser);
  check(lesser != KeyRole::kCluster && keys.all_have_roles(), "a role key has no cluster key");
  return labelled(label_of(lesser), wire::encode(keys));
}

std::string to_text(const PrincipalKey& key) {
  return labelled(kPrincipalLabel, wire::encode(key));
}

Keyring parse_keyring(std::string_view text) {
  if (text.starts_with(kPrincipalLabel)) {
    throw Error("this is a principal's key, but the cluster key is needed");
  }
  if (const std::optional role = lesser_role_in(text)) {
    throw Error("this is a {}'s key, but the cluster key is needed", name(*role));
  }
  const auto label = text.starts_with(kClusterLabel) ? kClusterLabel : kClusterWithRolesLabel;
  if (text.starts_with(kAnyClusterLabel) && !text.starts_with(label)) {
    throw Error(
        "this cluster key is in another release's format; run the release that made it, or see "
        "\"Upgrades\" in docs/runbook.md");
  }
  const auto keyring = unlabelled<Keyring>(label, text);
  if (!keyring || keyring->keys.size() > Keyring::kMaxKeys || !keyring->find(keyring->current)) {
    throw Error("this is not a cluster key, or it is damaged; copy it again from a server");
  }
  return *keyring;
}

RoleKeys parse_role_keys(std::string_view text) {
  const std::optional role = lesser_role_in(text);
  if (!role) return parse_keyring(text);
  const auto suits_role = [&](const KeyShare& key) {
    return key.has_roles && !key.servers && key.proxies.has_value() == (role == KeyRole::kProxy) &&
           key.monitors.has_value() == (role == KeyRole::kMonitor);
  };
  const auto ring = unlabelled<RoleKeys>(label_of(*role), text);
  if (!ring || ring->role != role || ring->keys.size() > Keyring::kMaxKeys ||
      !ring->find(ring->current) || !std::ranges::all_of(ring->keys, suits_role)) {
    throw Error("this {}'s key is damaged; make it again with `tidelock write-role-keys`",
                name(*role));
  }
  return *ring;
}

PrincipalKey parse_principal_key(std::string_view text) {
  if (const std::optional role = lesser_role_in(text)) {
    throw Error("this is a {}'s key; a client needs a principal's key", name(*role));
  }
  if (text.starts_with(kAnyClusterLabel)) {
    throw Error("this is the cluster key, which is for servers; a client needs a principal's key");
  }
  const auto key = unlabelled<PrincipalKey>(kPrincipalLabel, text);
  if (!key || !KeyPair(key->secret).agree(key->sequencers)) {
    throw Error("this is not a principal's key, or it is damaged; ask an operator for a new one");
  }
  return *key;
}

Keyring read_keyring(const std::filesystem::path& file) {
  return read_key_file(file, parse_keyring);
}

PrincipalKey read_principal_key(const std::filesystem::path& file) {
  // `restore`, and `init` without a founder, leave this file to the operator.
  if (std::error_code unknown;
      file.filename() == "client.key" && !exists(file, unknown) && !unknown) {
    throw Error(
        "cannot open the key file {0}: No such file or directory. An operator gets it from the "
        "running cluster, with `tidelock write-principal-key default {0}`",
        file.string());
  }
  return read_key_file(file, parse_principal_key);
}

RoleKeys read_role_keys(const std::filesystem::path& file, KeyRole role) {
  const RoleKeys keys = read_key_file(file, parse_role_keys);
  if (keys.role != role && keys.role != KeyRole::kCluster) {
    throw Error("{}: this is a {}'s key, but the {} key is needed", file.string(), name(keys.role),
                name(role));
  }
  return keys.reduced_to(role);
}

std::filesystem::path role_key_file(const std::filesystem::path& cluster_key, KeyRole lesser) {
  return cluster_key.parent_path() / fmt::format("{}.key", name(lesser));
}

std::filesystem::path key_file_for(const std::filesystem::path& cluster_key, KeyRole role) {
  if (role == KeyRole::kCluster || ::access(cluster_key.c_str(), R_OK) == 0) return cluster_key;
  const std::filesystem::path own = role_key_file(cluster_key, role);
  const bool is_there = ::access(cluster_key.c_str(), F_OK) == 0;
  return is_there && ::access(own.c_str(), F_OK) != 0 ? cluster_key : own;  // For the error.
}

bool is_role_key_file(const std::filesystem::path& file, KeyRole lesser) {
  std::string start(label_of(lesser).size(), '\0');
  std::ifstream(file).read(start.data(), std::ssize(start));
  return start == label_of(lesser);
}

void require_writable(const std::filesystem::path& file) {
  if (::access(absolute(file).parent_path().c_str(), R_OK | W_OK | X_OK) != 0) {
    throw Error("cannot read and write in the folder of {}; nothing was changed", file.string());
  }
  other_owner(file);
}

// A lock would let a stopped command hold up the end of a stolen key. Instead each writer makes its
// draft, deletes all others, and only then looks at the file. Of two writers that overlap, one thus
// sees the other's file, or has no draft left to rename and begins again.
bool write_key_file(const std::filesystem::path& file, std::string_view text,
                    const std::function<bool()>& may_write) {
  constexpr int kMaxTries = 100;
  const std::optional<Owner> owner = other_owner(file);
  for (int tries = 1;; ++tries) {
    std::string draft = fmt::format("{}{}XXXXXX", file.string(), kDraftInfix);
    const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);  // Owner-only from the start.
    if (descriptor < 0) fail("create", file);
    const absl::Cleanup tidy = [&] {
      ::close(descriptor);
      ::unlink(draft.c_str());
    };
    if (owner && set_owner(descriptor, owner->user, owner->group) != 0)
      fail("keep the owner of", file);
    keep_group_access(file, descriptor);
    if (::write(descriptor, text.data(), text.size()) != std::ssize(text) ||
        ::fsync(descriptor) != 0) {
      fail("write", file);
    }
    delete_other_drafts(file, draft);
    if (!may_write()) return false;
    if (std::rename(draft.c_str(), file.c_str()) == 0) break;
    if (errno != ENOENT || tries == kMaxTries) fail("write", file);
    std::this_thread::sleep_for(std::chrono::milliseconds(random_word() % tries));
  }

  const int folder = ::open(absolute(file).parent_path().c_str(), O_RDONLY | O_CLOEXEC);
  if (folder < 0) fail("sync", file);
  const absl::Cleanup closer = [&] { ::close(folder); };
  if (fsync_directory(folder) != 0) fail("sync", file);
  return true;
}

}  // namespace tidelock::seal
