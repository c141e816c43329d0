#include "server/address_book.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "config/members.h"
#include "net/clock.h"
#include "net/udp_socket.h"
#include "server/config_fingerprint.h"
#include "server/process/log.h"
#include "storage/checksum.h"

namespace tidelock::server {
namespace {

std::vector<net::HostPort> names_of(const std::vector<Member>& members,
                                    const config::Config& config) {
  std::vector<net::HostPort> names;
  names.reserve(members.size());
  for (const Member member : members) names.push_back(address_of(member, config));
  return names;
}

std::vector<net::Address> look_up(const net::HostPort& name,
                                  const std::optional<net::Address>& local) {
  std::vector<net::Address> all = name.resolve_both_families();
  if (!local) return all;
  const net::Address first = all.front();
  std::erase_if(all, [&](const auto& each) { return each.is_ipv6() != local->is_ipv6(); });
  if (!all.empty()) return all;
  throw Error(
      "the host \"{}\" is at {}, but this server listens on {}: both must be IPv4, or both IPv6",
      name.host(), first.host(), local->host());
}

}  // namespace

AddressesDigest digest_addresses(const config::Config& config) {
  AddressesDigest digest;
  for (const config::Replica& replica : config.replicas) {
    digest = {storage::checksum(replica.address.text(), digest.value)};
  }
  return digest;
}

AddressBook::AddressBook(config::Config file, const std::optional<net::Address>& local,
                         nopaxos::MemberList list)
    : file_(std::move(file)),
      list_(std::move(list)),
      config_(config::with_members(file_, list_)),
      members_(members_of(config_)),
      resolver_(names_of(members_, config_),
                {.interval = kLookupInterval,
                 .look_up = [local](const net::HostPort& name) { return look_up(name, local); }}) {}

bool AddressBook::poll() {
  if (reading_.valid() && reading_.wait_for(0s) == std::future_status::ready) adopt_file();
  if (search_.valid() && search_.wait_for(0s) == std::future_status::ready) adopt_moves();
  const bool is_first = !std::exchange(polled_, true);
  const bool changed = resolver_.poll() || is_first;
  if (changed) log_changes();
  return changed;
}

void AddressBook::read_again(const config::Path& file) {
  if (!reading_.valid()) reading_ = std::async(std::launch::async, config::load, file);
}

void AddressBook::look_for_moves(const MoveFinder& find, Instant now) {
  if (search_.valid() || now < search_at_) return;
  search_at_ = now + kMoveSearchInterval;
  search_ = std::async(std::launch::async, find, config_);
}

void AddressBook::adopt_moves() {
  try {
    const std::vector<config::Move> moves = search_.get();
    if (moves.empty()) return;
    file_ = config::with_moves(file_, moves);
    follow(list_);
  } catch (const std::runtime_error& error) {
    log::warn("cannot ask where the replicas are", {{"why", error.what()}});
  }
}

void AddressBook::follow(const nopaxos::MemberList& list) {
  const config::Config before = std::exchange(config_, config::with_members(file_, list));
  list_ = list;
  members_ = members_of(config_);
  resolver_.set_names(names_of(members_, config_));
  for (const Member member : members_) {
    const net::HostPort& address = address_of(member, config_);
    if (exists(member, before) && address == address_of(member, before)) continue;
    log::info(exists(member, before) ? "server moved" : "server added",
              {{"server", member.label()}, {"address", address.text()}});
  }
  for (const Member member : members_of(before)) {
    if (!exists(member, config_)) log::info("server removed", {{"server", member.label()}});
  }
}

void AddressBook::adopt_file() {
  try {
    const config::Config latest = reading_.get();
    if (identity_of(latest) != identity_of(config_)) throw Error("{}", kConfigFingerprintRule);
    if (latest.members_version > file_.members_version) file_ = latest;
    for (const Member member : members_of(file_)) {
      if (!exists(member, latest) || id_of(member, latest) != id_of(member, file_)) continue;
      const std::uint8_t index = member.index;
      if (member.role == Member::Role::kReplica) file_.replicas[index] = latest.replicas[index];
      if (member.role == Member::Role::kSequencer) {
        file_.sequencers[index] = latest.sequencers[index];
      }
    }
    follow(list_);
    file_problem_.clear();
  } catch (const Error& error) {
    if (std::exchange(file_problem_, error.what()) == error.what()) return;
    log::error("configuration ignored", {{"why", file_problem_}});
  }
}

std::span<const net::Address> AddressBook::all(Member member) const {
  const auto place = std::ranges::find(members_, member);
  if (place == members_.end()) return {};
  return resolver_.addresses(place - members_.begin());
}

std::span<const net::Address> AddressBook::targets(Member member) const {
  const std::span addresses = all(member);
  if (addresses.size() < 2) return addresses;
  const auto heard = heard_.find(member);
  if (heard == heard_.end() || net::now() >= heard->second.until) return addresses;
  const auto listed = std::ranges::find(addresses, heard->second.at);
  return listed == addresses.end() ? addresses : std::span(listed, 1);
}

void AddressBook::note_heard(Member member, const net::Address& source, Instant now) {
  if (all(member).size() < 2 || std::ranges::count(targets(member), source) == 0) return;
  heard_[member] = {source, now + kHeardAddressLasts};
}

std::optional<Member> AddressBook::member_with(const net::Address& address) const {
  for (const Member member : members_) {
    if (const std::span its = targets(member); its.size() == 1 && its.front() == address)
      return member;
  }
  return std::nullopt;
}

net::Address AddressBook::wildcard() const {
  const std::vector<net::Address> addresses = resolver_.all_addresses();
  const auto ipv6 = std::ranges::find_if(addresses, &net::Address::is_ipv6);
  const bool needs_ipv6 = ipv6 != addresses.end() && net::UdpSocket::is_free(ipv6->any());
  return needs_ipv6 ? ipv6->any() : net::wildcard_for({});
}

AddressesDigest AddressBook::digest() const { return digest_addresses(config_); }

void AddressBook::log_changes() {
  for (std::size_t i = 0; i < members_.size(); ++i) {
    const net::HostPort& name = resolver_.names()[i];
    const std::string found =
        absl::StrJoin(resolver_.addresses(i), ",",
                      [](std::string* out, const net::Address& each) { *out += each.text(); });
    if (name.literal() || found.empty()) continue;
    if (std::exchange(logged_addresses_[members_[i]], found) == found) continue;
    log::info("name resolved", {{"name", name.text()}, {"address", found}});
  }
  const std::vector<std::string> before = std::exchange(logged_failures_, resolver_.failures());
  for (const std::string& failure : logged_failures_) {
    if (std::ranges::count(before, failure) == 0) log::warn("name unresolved", {{"why", failure}});
  }
}

}  // namespace tidelock::server
