#include "server/replica/skipped_requests.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "config/config.h"

namespace tidelock::server {
namespace {

// The record is the name of an empty file, which can be neither torn nor corrupt.
constexpr std::string_view kSkipFile = "skips-";

}  // namespace

std::span<const nopaxos::SkippedRequest> accept_skipped_requests(
    std::span<const nopaxos::SkippedRequest> configured, storage::Disk& disk,
    nopaxos::SnapshotStore& snapshots) {
  std::set<std::string> recorded;
  for (const std::string& file : disk.files()) {
    if (file.starts_with(kSkipFile)) recorded.insert(file.substr(kSkipFile.size()));
  }
  const auto snapshot = snapshots.latest();
  std::vector<std::string> added;
  for (const nopaxos::SkippedRequest skip : configured) {
    const std::string text = config::skipped_request_text(skip);
    if (recorded.erase(text) > 0) continue;
    if (snapshot && snapshot->prefix().mark.slot >= skip.from) {
      throw Error(
          "skipped_requests has \"{}\", but this replica has executed slot {} without skipping it, "
          "so its client may have the result; take it out again on every server",
          text, skip.from.value);
    }
    added.push_back(text);
  }
  if (!recorded.empty()) {
    throw Error(
        "the state in {} may come from skipping \"{}\", which is not in skipped_requests; put it "
        "back, or if no other replica has it, start this one with an empty directory",
        disk.name(), *recorded.begin());
  }
  for (const std::string& text : added) {
    disk.write_now({.file = std::string(kSkipFile) + text, .sync = storage::Sync::kWholeFile});
  }
  return configured;
}

}  // namespace tidelock::server
