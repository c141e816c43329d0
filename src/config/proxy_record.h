#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "config/config.h"
#include "protocol/member_list.h"

namespace tidelock::config {

// Which proxies have been added and removed lately, by a hash of their two addresses. A proxy has
// no id, so only this tells a removed one from its successor. Logged from cluster version 3 on.
class ProxyRecord {
 public:
  explicit ProxyRecord(const nopaxos::MemberList& list);

  // `version` is that of the list which adds it.
  void add(std::uint8_t index, const Proxy& proxy, nopaxos::MembersVersion version);
  // `proxy` is vacant if the caller's file lacks it.
  void remove(std::uint8_t index, const Proxy& proxy);
  // For the removal of a proxy whose addresses are not known.
  void forget(std::uint8_t index);
  // Replaces what it has for this index by what `other` has.
  void copy(std::uint8_t index, const ProxyRecord& other);
  // The record takes only the room that the list leaves, and drops its oldest entries for that.
  void store_in(nopaxos::MemberList& list) const;

  // The index with which `proxy` was added, unless it has been removed.
  [[nodiscard]] std::optional<std::uint8_t> index_of(const Proxy& proxy) const;
  // Whether this entry of a file with that version is a removed proxy, and not its successor. The
  // successor may have been added at the same addresses, or have moved there since.
  [[nodiscard]] bool has_removed(std::uint8_t index, const Proxy& proxy,
                                 nopaxos::MembersVersion file) const;
  // Whether the proxy that was removed from this index would exit beside a successor.
  [[nodiscard]] bool names_removed(std::uint8_t index) const;

 private:
  struct Entry {
    std::uint8_t index = 0;
    bool removed = false;
    std::uint32_t hash = 0;
    nopaxos::MembersVersion reused_in{};  // Only of an addition that followed a removal.

    friend bool operator==(const Entry&, const Entry&) = default;
  };

  bool was_logged_;
  std::vector<Entry> entries_;  // The oldest is first.
};

}  // namespace tidelock::config
