#include "sim/network.h"

#include <xxhash.h>

#include "sim/process.h"
#include "sim/world.h"
#include "wire/limits.h"

namespace tidelock::sim {

void Trap::lift() { std::erase(network_.set_, this); }

void Trap::replay() {
  for (const Packet& packet : caught_) network_.carry(packet, 0s);
}

void Network::attach(Process& process) {
  auto& of_its_kind = machines_[static_cast<std::size_t>(process.address().kind)];
  check(process.address().index == of_its_kind.size(), "processes are numbered in order");
  of_its_kind.push_back({&process});
}

void Network::set_budget(Address machine, double datagrams_per_second) {
  add_queue(machine_at(machine).queue, datagrams_per_second);
}

void Network::set_budget_for_clients(Address machine, double datagrams_per_second) {
  add_queue(machine_at(machine).clients_queue, datagrams_per_second);
}

void Network::add_queue(std::unique_ptr<NetworkQueue>& queue, double datagrams_per_second) {
  check(queue == nullptr, "a machine's budget is set once");
  queue = std::make_unique<NetworkQueue>(
      world_.timeline, datagrams_per_second, [this](NetworkQueue::Direction way, Packet packet) {
        way == NetworkQueue::kSent ? depart(std::move(packet)) : arrive(packet);
      });
}

void Network::set_link(Address machine, std::optional<Link::Shape> shape) {
  for (std::optional<Link>& link : machine_at(machine).links) {
    link = shape ? std::optional(Link(*shape)) : std::nullopt;
  }
}

void Network::lift_all_traps() {
  set_.clear();
  for (auto& of_one_kind : machines_) {
    for (Machine& machine : of_one_kind) machine.links = {};
  }
}

void Network::set_paused(Address machine, bool paused) {
  if (const auto& queue = machine_at(machine).queue) queue->set_paused(paused);
  if (const auto& queue = machine_at(machine).clients_queue) queue->set_paused(paused);
}

void Network::reset_loads() {
  for (auto& of_one_kind : machines_) {
    for (Machine& machine : of_one_kind) machine.load = {};
  }
}

Trap& Network::delay(Filter filter, Duration delay) {
  set_.push_back(&traps_.emplace_back(*this, std::move(filter), delay));
  return traps_.back();
}

void Network::send(Packet packet, Duration after) {
  const Bytes& bytes = *packet.bytes;
  require(bytes.size() <= wire::kMaxMessage, "every message is within its bound", bytes);
  fingerprint_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(),
                                      fingerprint_ + world_.now().count() + packet.to.index);
  if (after == 0s) return pass(NetworkQueue::kSent, std::move(packet));
  world_.timeline.after(after,
                        [this, packet = std::move(packet)] { pass(NetworkQueue::kSent, packet); });
}

void Network::pass(NetworkQueue::Direction direction, Packet packet) {
  std::optional<Link>& link =
      machine_at(direction == NetworkQueue::kSent ? packet.from : packet.to).links[direction];
  if (!link) return pass_budget(direction, std::move(packet));
  const std::optional<Duration> delay = link->carry(packet.bytes->size(), world_.now());
  if (!delay) return world_.trace("dropped by a full queue", packet);
  world_.timeline.after(*delay, [this, direction, packet = std::move(packet), epoch = epoch_] {
    if (epoch == epoch_) pass_budget(direction, packet);
  });
}

void Network::pass_budget(NetworkQueue::Direction direction, Packet packet) {
  Machine& machine = machine_at(direction == NetworkQueue::kSent ? packet.from : packet.to);
  (packet.between_servers() ? machine.load.with_servers : machine.load.with_clients) +=
      NetworkQueue::cost_of(packet);
  const auto& queue =
      machine.clients_queue && !packet.between_servers() ? machine.clients_queue : machine.queue;
  if (queue) return queue->push(direction, std::move(packet));
  direction == NetworkQueue::kSent ? depart(std::move(packet)) : arrive(packet);
}

void Network::depart(Packet packet) {
  Duration held{};
  for (Trap* trap : set_) {
    if (!trap->filter_.matches(packet)) continue;
    held += trap->delay_;
    if (trap->delay_ > 0s) continue;
    world_.trace("trapped", packet);
    if (trap->caught_.size() < Trap::kMaxCaught) trap->caught_.push_back(std::move(packet));
    return;
  }

  Random& random = world_.random;
  if (random.chance(weather_.duplication)) carry(packet, random.spread(1us, 5ms));
  if (random.chance(weather_.replay)) carry(packet, random.spread(20ms, 3s));
  for (std::size_t piece = 0; piece < packet.datagrams(); ++piece) {
    if (random.chance(weather_.loss)) return world_.trace("lost", packet);
  }
  if (random.chance(weather_.reordering)) held += random.spread(50us, 20ms);
  carry(std::move(packet), held);
}

void Network::carry(Packet packet, Duration extra_delay) {
  const Duration delay = weather_.delay + world_.random.between(0s, weather_.jitter) + extra_delay +
                         (packet.from.site() == packet.to.site() ? 0s : weather_.between_sites);
  world_.timeline.after(delay, [this, packet = std::move(packet), extra_delay, epoch = epoch_] {
    if (extra_delay == 0s || epoch == epoch_) pass(NetworkQueue::kReceived, packet);
  });
}

void Network::arrive(const Packet& packet) {
  Process& receiver = *machine_at(packet.to).process;
  if (receiver.up()) return receiver.enqueue(packet);
  if (!world_.random.chance(world_.plan.icmp)) return;
  world_.timeline.after(weather_.delay, [this, from = packet.from, to = packet.to] {
    machine_at(from).process->hint_unreachable(to);
  });
}

Network::Machine& Network::machine_at(Address address) {
  return machines_[static_cast<std::size_t>(address.kind)].at(address.index);
}

}  // namespace tidelock::sim
