#include "config/held_members.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/members.h"
#include "config/proxy_record.h"

namespace tidelock::config {
namespace {

bool is_taken(const nopaxos::MemberEntry& entry) { return !entry.address.empty(); }

// A file that is newer than `doubted` has the last word on the servers that it lists.
void keep_removals(const nopaxos::MemberList& doubted, const Config& file, HeldMembers& held) {
  nopaxos::MemberList& list = held.list;
  const bool file_is_newer = file.members_version > doubted.version();
  const std::uint64_t gone = doubted.removed_proxies & ~list.removed_proxies;
  ProxyRecord record(list);
  for (std::uint8_t index = 0; index < nopaxos::kMaxProxies; ++index) {
    const std::uint64_t bit = std::uint64_t{1} << index;
    if ((gone & bit) == 0 || (file_is_newer && (proxy_bits(file) & bit) != 0)) continue;
    record.copy(index, ProxyRecord(doubted));
    list.removed_proxies |= bit;
    list.proxies &= ~bit;
    held.removed.push_back(fmt::format("proxy {}", index));
  }
  for (std::size_t index = 0; index < nopaxos::kMaxSequencers && !file_is_newer; ++index) {
    nopaxos::MemberEntry& entry = list.sequencers[index];
    // Two logs may each have removed one of the last two.
    const bool is_last = std::ranges::count_if(list.sequencers, is_taken) == 1;
    if (!is_taken(entry) || is_taken(doubted.sequencers[index]) || is_last) continue;
    entry = doubted.sequencers[index];
    held.removed.push_back(fmt::format("sequencer {}", index));
  }
  record.store_in(list);
}

}  // namespace

HeldMembers hold_members(nopaxos::MemberList committed,
                         std::span<const nopaxos::ClusterConfig> possible, const Config& file) {
  // A command writes a version to its file only once that change is committed.
  for (const nopaxos::ClusterConfig& config : possible) {
    const nopaxos::MembersVersion version = config.members.version();
    const bool is_committed = &config == &possible.front() || version == file.members_version;
    if (is_committed && version > committed.version()) committed = config.members;
  }
  HeldMembers held{seed_members(committed, file)};
  for (const nopaxos::ClusterConfig& config : possible) {
    if (config.members.version() > committed.version()) keep_removals(config.members, file, held);
  }
  return held;
}

}  // namespace tidelock::config
