#include "admin/founding/role_key_files.h"

#include <filesystem>
#include <optional>

#include "base/error.h"
#include "seal/key_file.h"

namespace tidelock::server {
namespace {

bool holds_share_of(const config::Path& file, const seal::RoleKeys& whole, seal::KeyRole role) {
  try {
    return seal::read_role_keys(file, role) == whole.reduced_to(role);
  } catch (const Error&) {
    return false;
  }
}

void write_role_key(const config::Path& named, const seal::Keyring& keyring, seal::KeyRole role) {
  if (holds_share_of(named, keyring, role)) return;
  // A link stays, and the file behind it changes, as for the cluster key.
  const config::Path file = exists(named) ? canonical(named) : named;
  seal::write_key_file(file, to_text(keyring, role), [&] {
    return !exists(file) || is_empty(file) || seal::is_role_key_file(file, role);
  });
}

}  // namespace

// Of two commands that overlap, the one that writes last sees the newest cluster key afterwards.
void write_role_keys(const config::Config& config) {
  for (std::optional<seal::Keyring> written;;) {
    const seal::Keyring keyring = seal::read_keyring(config.cluster_key);
    if (written == keyring || !seal::RoleKeys(keyring).all_have_roles()) return;
    for (const seal::KeyRole role : kLesserRoles) {
      write_role_key(seal::role_key_file(config.cluster_key, role), keyring, role);
    }
    written = keyring;
  }
}

std::vector<config::Path> role_key_files(const config::Config& config) {
  std::vector<config::Path> files;
  for (const seal::KeyRole role : kLesserRoles) {
    const config::Path file = seal::role_key_file(config.cluster_key, role);
    if (seal::is_role_key_file(file, role)) files.push_back(file);
  }
  return files;
}

}  // namespace tidelock::server
