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
  auto& of_its_kind = processes_[static_cast<std::size_t>(process.address().kind)];
  check(process.address().index == of_its_kind.size(), "processes are numbered in order");
  of_its_kind.push_back(&process);
}

Trap& Network::trap(Filter filter) {
  set_.push_back(&traps_.emplace_back(*this, std::move(filter)));
  return traps_.back();
}

void Network::send(Packet packet) {
  const Bytes& bytes = *packet.bytes;
  require(bytes.size() <= wire::kMaxMessage, "every message fits a datagram", bytes);
  fingerprint_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(),
                                      fingerprint_ + world_.now().count() + packet.to.index);

  for (Trap* trap : set_) {
    if (!trap->filter_.matches(packet)) continue;
    world_.trace("trapped", packet);
    if (trap->caught_.size() < Trap::kMaxCaught) trap->caught_.push_back(std::move(packet));
    return;
  }

  Random& random = world_.random;
  if (random.chance(weather_.duplication)) carry(packet, random.spread(1us, 5ms));
  if (random.chance(weather_.replay)) carry(packet, random.spread(20ms, 3s));
  if (random.chance(weather_.loss)) return world_.trace("lost", packet);
  carry(std::move(packet), random.chance(weather_.reordering) ? random.spread(50us, 20ms) : 0s);
}

void Network::carry(Packet packet, Duration extra_delay) {
  const Duration delay = weather_.delay + world_.random.between(0s, weather_.jitter) + extra_delay;
  world_.timeline.after(delay, [this, packet = std::move(packet), extra_delay, epoch = epoch_] {
    if (extra_delay == 0s || epoch == epoch_) arrive(packet);
  });
}

void Network::arrive(const Packet& packet) {
  Process& receiver = process_at(packet.to);
  if (receiver.up()) return receiver.enqueue(packet);
  if (!world_.random.chance(world_.plan.icmp)) return;
  world_.timeline.after(weather_.delay, [this, from = packet.from, to = packet.to] {
    process_at(from).hint_unreachable(to);
  });
}

Process& Network::process_at(Address address) {
  return *processes_[static_cast<std::size_t>(address.kind)].at(address.index);
}

}  // namespace tidelock::sim
