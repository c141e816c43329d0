#include "server/address_book.h"

#include "base/error.h"
#include "server/charter.h"
#include "server/process/log.h"
#include "storage/checksum.h"

namespace tidelock::server {

AddressesDigest digest_addresses(const config::Config& config) {
  AddressesDigest digest;
  for (const config::Replica& replica : config.replicas) {
    digest = {storage::checksum(replica.address.bytes(), digest.value)};
  }
  return digest;
}

void AddressBook::read_again() {
  if (!reading_.valid()) reading_ = std::async(std::launch::async, config::load, file_);
  if (reading_.wait_for(0s) != std::future_status::ready) return;
  try {
    adopt(reading_.get());
    problem_.clear();
  } catch (const Error& error) {
    if (std::exchange(problem_, error.what()) == error.what()) return;
    log::error("configuration ignored", {{"why", problem_}});
  }
}

void AddressBook::adopt(const config::Config& latest) {
  if (charter_of(latest) != charter_of(config_)) throw Error("{}", kCharterRule);
  for (std::size_t index = 0; index < latest.replicas.size(); ++index) {
    const net::Address& address = latest.replicas[index].address;
    if (std::exchange(config_.replicas[index].address, address) == address) continue;
    log::info("replica moved", {{"replica", index}, {"address", address.text()}});
  }
}

}  // namespace tidelock::server
