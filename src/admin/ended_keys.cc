#include "admin/ended_keys.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "admin/old_key_record.h"
#include "net/descriptor.h"
#include "seal/key_file.h"
#include "storage/posix/directory.h"

namespace tidelock::server {
namespace {

// The file may outlive the cluster, so its name says which cluster it is about.
config::Path note_of_ended_keys(const config::Config& config) {
  return fmt::format("{}.revoked-in-{:x}", config.cluster_key.string(),
                     seal::read_keyring(config.cluster_key).cluster().value);
}

}  // namespace

void note_ended_key(const config::Config& config) {
  const config::Path file = note_of_ended_keys(config);
  const net::Descriptor made(
      ::open(file.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644),
      "write " + file.string());
  storage::sync_directory(absolute(file).parent_path());
}

bool has_ended_keys(const config::Config& config) {
  // Release 0.2.0 kept a record instead, in which each line begins with the cluster's number.
  const std::string ours =
      fmt::format("{} ", seal::read_keyring(config.cluster_key).cluster().value);
  std::ifstream record(OldKeyRecord::file_of(config));
  for (std::string line; std::getline(record, line);) {
    if (line.starts_with(ours)) return true;
  }
  return exists(note_of_ended_keys(config));
}

}  // namespace tidelock::server
