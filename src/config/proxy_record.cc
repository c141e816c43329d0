#include "config/proxy_record.h"

#include <xxhash.h>

#include <algorithm>
#include <span>

#include "wire/codec.h"

namespace tidelock::config {
namespace {

// An entry is one varint of at most four bytes: the hash, the index, and a bit for a removal.
// An addition has its `reused_in` after that.
constexpr int kProxyHashBits = 21;
// Stands for a record that has lost its last entry, since the leader refuses a list that drops it.
constexpr std::uint64_t kNoProxyEntries = 0;

std::uint32_t hash_of_addresses(const Proxy& proxy) {
  const std::string both = proxy.client_address.text() + ' ' + proxy.peer_address.text();
  return XXH3_64bits(both.data(), both.size()) >> (64 - kProxyHashBits);
}

}  // namespace

ProxyRecord::ProxyRecord(const nopaxos::MemberList& list)
    : was_logged_(!list.proxy_record().empty()) {
  for (wire::Cursor in(list.proxy_record()); !in.rest().empty();) {
    const std::uint64_t word = in.varint();
    if (!in.ok() || word == kNoProxyEntries) break;
    entries_.push_back({static_cast<std::uint8_t>(word / 2 % nopaxos::kMaxProxies), word % 2 == 1,
                        static_cast<std::uint32_t>(word / 2 / nopaxos::kMaxProxies)});
    if (!entries_.back().removed) entries_.back().reused_in = {in.varint()};
  }
}

void ProxyRecord::add(std::uint8_t index, const Proxy& proxy, nopaxos::MembersVersion version) {
  entries_.push_back({index, false, hash_of_addresses(proxy),
                      names_removed(index) ? version : nopaxos::MembersVersion{}});
}

// A proxy may have moved since its addition, so both of its addresses are kept.
void ProxyRecord::remove(std::uint8_t index, const Proxy& proxy) {
  const auto added = std::ranges::find_if(
      entries_, [&](const Entry& entry) { return entry.index == index && !entry.removed; });
  std::vector<Entry> removals;
  if (!proxy.vacant()) removals.push_back({index, true, hash_of_addresses(proxy)});
  if (added != entries_.end()) {
    removals.push_back({index, true, added->hash});
    entries_.erase(added);
  }
  if (removals.empty()) forget(index);
  for (const Entry& removal : removals) {
    std::erase(entries_, removal);
    entries_.push_back(removal);
  }
}

void ProxyRecord::forget(std::uint8_t index) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.index == index; });
}

void ProxyRecord::copy(std::uint8_t index, const ProxyRecord& other) {
  forget(index);
  for (const Entry& entry : other.entries_) {
    if (entry.index == index) entries_.push_back(entry);
  }
}

void ProxyRecord::store_in(nopaxos::MemberList& list) const {
  Bytes& bytes = list.proxy_record();
  for (std::span kept(entries_);; kept = kept.subspan(1)) {
    bytes.clear();
    if (kept.empty() && was_logged_) wire::put(bytes, kNoProxyEntries);
    for (const auto& [index, removed, hash, reused_in] : kept) {
      wire::put(bytes, std::uint64_t{(hash * nopaxos::kMaxProxies + index) * 2 + removed});
      if (!removed) wire::put(bytes, reused_in.value);
    }
    if (kept.empty() || wire::encode(list).size() <= nopaxos::kMaxMemberListBytes) return;
  }
}

std::optional<std::uint8_t> ProxyRecord::index_of(const Proxy& proxy) const {
  const std::uint32_t hash = hash_of_addresses(proxy);
  for (const Entry& entry : entries_) {
    if (!entry.removed && entry.hash == hash) return entry.index;
  }
  return std::nullopt;
}

bool ProxyRecord::has_removed(std::uint8_t index, const Proxy& proxy,
                              nopaxos::MembersVersion file) const {
  const std::uint32_t hash = hash_of_addresses(proxy);
  const auto is_successor = [&](const Entry& entry) {
    return entry.index == index && !entry.removed &&
           (entry.hash == hash || entry.reused_in <= file);
  };
  return std::ranges::count(entries_, Entry{index, true, hash}) > 0 &&
         std::ranges::none_of(entries_, is_successor);
}

bool ProxyRecord::names_removed(std::uint8_t index) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return entry.index == index && entry.removed; });
}

}  // namespace tidelock::config
