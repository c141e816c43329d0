#pragma once

#include <list>
#include <memory>
#include <vector>

#include "sim/link.h"
#include "sim/network_queue.h"
#include "sim/packet.h"
#include "sim/plan.h"

namespace tidelock::sim {

class Network;
class Process;
struct World;

// Catches the packets that match a filter, as they are sent. Every partition is one of these.
class Trap {
 public:
  Trap(Network& network, Filter filter, Duration delay)
      : network_(network), filter_(std::move(filter)), delay_(delay) {}

  // Stops catching. What it has caught stays lost, unless it is replayed.
  void lift();
  // Delivers now, as very late packets, those that it caught. It keeps them for another time.
  void replay();
  void release() {
    lift();
    replay();
  }
  [[nodiscard]] bool sprung() const { return !caught_.empty(); }

 private:
  friend Network;
  static constexpr std::size_t kMaxCaught = 4096;

  Network& network_;
  Filter filter_;
  Duration delay_;  // If it has one, it only holds each packet up for that long.
  std::vector<Packet> caught_;
};

class Network {
 public:
  // What a machine has sent and been sent, in the units of a budget.
  struct Load {
    std::uint64_t with_clients = 0;
    std::uint64_t with_servers = 0;
  };

  explicit Network(World& world) : world_(world) {}

  void attach(Process& process);
  void send(Packet packet, Duration after = {});
  [[nodiscard]] const Weather& weather() const { return weather_; }
  void set_weather(const Weather& weather) { weather_ = weather; }

  // A machine passes any number of datagrams until it has a budget. See NetworkQueue.
  void set_budget(Address machine, double datagrams_per_second);
  // Gives the machine a second interface, with a budget of its own, for the clients' datagrams.
  void set_budget_for_clients(Address machine, double datagrams_per_second);
  // A link carries any number of bytes at once until it has a shape, which holds both ways.
  void set_link(Address machine, std::optional<Link::Shape> shape);
  void set_paused(Address machine, bool paused);
  [[nodiscard]] Load load(Address machine) { return machine_at(machine).load; }
  void reset_loads();
  [[nodiscard]] std::size_t count(Address::Kind kind) const {
    return machines_[static_cast<std::size_t>(kind)].size();
  }

  // The trap lives as long as the network.
  Trap& trap(Filter filter) { return delay(std::move(filter), 0s); }
  Trap& delay(Filter filter, Duration delay);
  void lift_all_traps();  // And every link's shape.
  // Loses every packet that is on its way and running late.
  void drop_stragglers() { ++epoch_; }

  // Equal in two runs only if they sent the same packets at the same times.
  [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

 private:
  friend Trap;

  struct Machine {
    Process* process;
    std::unique_ptr<NetworkQueue> queue;
    std::unique_ptr<NetworkQueue> clients_queue;
    Load load;
    std::array<std::optional<Link>, 2> links;  // By direction.
  };

  void add_queue(std::unique_ptr<NetworkQueue>& queue, double datagrams_per_second);
  void pass(NetworkQueue::Direction direction, Packet packet);
  void pass_budget(NetworkQueue::Direction direction, Packet packet);
  void depart(Packet packet);
  void carry(Packet packet, Duration extra_delay);
  void arrive(const Packet& packet);
  Machine& machine_at(Address address);

  World& world_;
  Weather weather_;
  std::array<std::vector<Machine>, 4> machines_;  // By kind and index.
  std::list<Trap> traps_;
  std::vector<Trap*> set_;
  std::uint64_t epoch_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace tidelock::sim
