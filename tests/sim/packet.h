// Datagrams, and the words in which faults and stories pick them out.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/batch.h"
#include "protocol/messages.h"
#include "wire/codec.h"
#include "wire/limits.h"

namespace tidelock::sim {

struct Address {
  enum class Kind : std::uint8_t { kReplica, kSequencer, kProxy, kClient };
  Kind kind = Kind::kReplica;
  std::uint16_t index = 0;

  [[nodiscard]] bool is_server() const { return kind != Kind::kClient; }
  [[nodiscard]] unsigned site() const { return index % 3; }
  [[nodiscard]] nopaxos::Node node() const {
    return {nopaxos::Role(kind), static_cast<std::uint8_t>(index)};
  }
  static Address of(nopaxos::Node node) { return {Kind(node.role), node.index}; }
  // A frontend's, as clients know it.
  [[nodiscard]] nopaxos::Endpoint endpoint() const {
    return {Bytes{10, 0, 0, static_cast<char>(kind)}, index};
  }
  static Address at(const nopaxos::Endpoint& endpoint) {
    return {Kind(endpoint.ip.back()), endpoint.port};
  }
  friend auto operator<=>(Address, Address) = default;
};

// The key of the principal "default".
inline constexpr nopaxos::Credential kDefaultCredential{1};

struct Packet {
  Address from;
  Address to;
  std::shared_ptr<const Bytes> bytes;
  nopaxos::ConnectionId connection;  // To or from a client: whose key would have sealed it.
  nopaxos::Credential credential = kDefaultCredential;  // From a client: its principal's key.
  bool may_wait = false;  // From a client that has no urgent call open, and says so.

  [[nodiscard]] bool between_servers() const { return from.is_server() && to.is_server(); }
  // The seal cuts a long message in two.
  [[nodiscard]] std::size_t datagrams() const { return bytes->size() > wire::kFullMessage ? 2 : 1; }
  // Which alternative of nopaxos::Message it holds, if it is between servers.
  [[nodiscard]] std::size_t message_index() const { return bytes->front(); }
};

[[nodiscard]] std::string describe(Address address);
[[nodiscard]] std::string describe(const Packet& packet);

struct Filter {
  std::function<bool(const Packet&)> matches;

  friend Filter operator&&(const Filter& a, const Filter& b) {
    return {[=](const Packet& packet) { return a.matches(packet) && b.matches(packet); }};
  }
  friend Filter operator||(const Filter& a, const Filter& b) {
    return {[=](const Packet& packet) { return a.matches(packet) || b.matches(packet); }};
  }
  friend Filter operator!(const Filter& a) {
    return {[=](const Packet& packet) { return !a.matches(packet); }};
  }
};

// These take any number of processes.
Filter from(const auto&... senders) {
  return {[... address = senders.address()](const Packet& packet) {
    return ((packet.from == address) || ...);
  }};
}
Filter to(const auto&... receivers) {
  return {[... address = receivers.address()](const Packet& packet) {
    return ((packet.to == address) || ...);
  }};
}
Filter touching(const auto&... processes) { return from(processes...) || to(processes...); }

inline Filter with_clients() {
  return {[](const Packet& packet) { return !packet.between_servers(); }};
}

inline Filter carrying(std::size_t message_index) {
  return {[=](const Packet& packet) {
    return packet.between_servers() && packet.message_index() == message_index;
  }};
}

inline Filter larger_than(std::size_t bytes) {
  return {[=](const Packet& packet) { return packet.bytes->size() > bytes; }};
}

// What a path with an MTU of 1,280 would lose if nothing were cut in two, as beside release 0.4.0.
inline Filter too_long_for_a_small_mtu() { return larger_than(wire::kFullMessage); }

template <class Message>
Filter carrying() {
  return carrying(nopaxos::Message(Message{}).index());
}

// Of slots, whichever encoding their batches have.
inline Filter carrying_results() {
  return carrying<nopaxos::Results>() || carrying<nopaxos::PlacedResults>();
}

template <class Message>
Filter carrying(std::predicate<const Message&> auto such_that) {
  return carrying<Message>() && Filter{[=](const Packet& packet) {
           return such_that(std::get<Message>(*wire::decode<nopaxos::Message>(*packet.bytes)));
         }};
}

}  // namespace tidelock::sim
