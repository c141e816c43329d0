#include "server/address_book.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "config/members.h"
#include "server/charter.h"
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

}  // namespace

AddressesDigest digest_addresses(const config::Config& config) {
  AddressesDigest digest;
  for (const config::Replica& replica : config.replicas) {
    digest = {storage::checksum(replica.address.text(), digest.value)};
  }
  return digest;
}

AddressBook::AddressBook(config::Config config)
    : file_(config),
      config_(std::move(config)),
      members_(members_of(config_)),
      resolver_(names_of(members_, config_), {.interval = kLookupInterval}) {}

bool AddressBook::poll() {
  if (reading_.valid() && reading_.wait_for(0s) == std::future_status::ready) adopt_file();
  const bool is_first = !std::exchange(polled_, true);
  const bool changed = resolver_.poll() || is_first;
  if (changed) log_changes();
  return changed;
}

void AddressBook::read_again(const config::Path& file) {
  if (!reading_.valid()) reading_ = std::async(std::launch::async, config::load, file);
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
    if (identity_of(latest) != identity_of(config_)) throw Error("{}", kCharterRule);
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

const net::Address* AddressBook::find(Member member) const {
  const auto place = std::ranges::find(members_, member);
  if (place == members_.end()) return nullptr;
  const std::vector<net::Address>& addresses = resolver_.addresses(place - members_.begin());
  return addresses.empty() ? nullptr : &addresses.front();
}

std::optional<Member> AddressBook::member_with(const net::Address& address) const {
  for (const Member member : members_) {
    if (const net::Address* its = find(member); its && *its == address) return member;
  }
  return std::nullopt;
}

net::Address AddressBook::wildcard() const { return net::wildcard_for(resolver_.all_addresses()); }

AddressesDigest AddressBook::digest() const { return digest_addresses(config_); }

void AddressBook::log_changes() {
  for (std::size_t i = 0; i < members_.size(); ++i) {
    const net::HostPort& name = resolver_.names()[i];
    const net::Address* address = find(members_[i]);
    if (name.literal() || !address) continue;
    if (std::exchange(logged_addresses_[members_[i]], *address) == *address) continue;
    log::info("name resolved", {{"name", name.text()}, {"address", address->text()}});
  }
  const std::vector<std::string> before = std::exchange(logged_failures_, resolver_.failures());
  for (const std::string& failure : logged_failures_) {
    if (std::ranges::count(before, failure) == 0) log::warn("name unresolved", {{"why", failure}});
  }
}

}  // namespace tidelock::server
