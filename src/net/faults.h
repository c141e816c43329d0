// Faults on demand, for the bench and the tests. A server that is not given a FaultBoard has none.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "base/time.h"
#include "net/address.h"
#include "net/descriptor.h"
#include "net/network_queue.h"

namespace tidelock::net {

// What may happen to each datagram, on every hop.
struct Weather {
  double loss_percent = 0;
  double loss_run = 1;  // The mean number of losses in a row on one link.
  double duplicate_percent = 0;
  double reorder_percent = 0;
  std::uint64_t seed = 0;
  bool spares_clients = false;
  double doomed_stamp_percent = 0;  // No copy of these reaches any replica, repairs included.
  Duration delay{};                 // Also between clients and servers, whatever `spares_clients`.
  double server_datagrams_per_second = 0;  // See NetworkQueue. Zero is no limit.
  std::uint32_t mtu =
      0;  // Larger packets are lost, as if they had IPv6's header. Zero is no limit.
  Duration
      server_queue{};  // The longest that NetworkQueue holds what is sent. Zero is its default.
};

// One end of a link. The board's owner decides what each number stands for.
using Station = std::uint8_t;
inline constexpr std::size_t kMaxStations = 96;
inline constexpr std::size_t kStationsWithDisks = 16;        // The first.
inline constexpr Station kClientStation = kMaxStations - 1;  // All of them together.

// Zone 0 is none. A client is in the zone that the top three bits of its IP address's third byte
// say.
using Zone = std::uint8_t;
inline constexpr std::size_t kMaxZones = 8;
inline constexpr unsigned kZoneShift = 5;

// The faults now in force, in memory that one process writes and all servers read.
class FaultBoard {
 public:
  FaultBoard();  // A new one, with no faults. It has no name on disk.
  explicit FaultBoard(const std::string& path);  // Another process's.

  [[nodiscard]] std::string path() const;  // Valid while this object lives.

  void set_weather(const Weather& weather);
  // Blocks nest: a link works again when each has been lifted.
  void block(Station from, Station to, bool on);
  void delay_syncs(Station station, Duration delay);
  // One disk at a time writes no faster than this. Zero lifts the limit.
  void throttle_disk(Station station, std::uint32_t bytes_per_second);
  void place(Station station, Zone zone);
  void delay_between(Zone one, Zone other, Duration delay);  // Each way, on top of the weather's.

  [[nodiscard]] Weather weather() const;
  [[nodiscard]] bool blocked(Station from, Station to) const;
  // `peer` is the address of the client, if one of the stations is the clients'.
  [[nodiscard]] Duration zone_delay(Station from, Station to, const Address& peer) const;
  [[nodiscard]] bool dooms_stamp(std::uint64_t slot) const;  // The same for all who ask.
  [[nodiscard]] Duration sync_delay(Station station) const;
  [[nodiscard]] std::uint32_t disk_rate(Station station) const;
  [[nodiscard]] double datagrams_per_second() const { return shared_->server_datagrams_per_second; }
  [[nodiscard]] Duration server_queue() const { return shared_->server_queue; }
  // The one thing that the servers write: the CPU time that they have all spent waiting awake.
  void add_time_spun(std::chrono::milliseconds time) const { shared_->millis_spun += time.count(); }
  [[nodiscard]] Duration time_spun() const { return 1ms * shared_->millis_spun.load(); }
  [[nodiscard]] NetworkQueue& queue() const { return *queue_; }  // This process's own.

 private:
  struct Shared {
    std::atomic<double> loss_percent, loss_run, duplicate_percent, reorder_percent;
    std::atomic<std::uint64_t> seed;
    std::atomic<bool> spares_clients;
    std::atomic<std::uint32_t> millis_spun;  // In padding: release 0.2 needs the same layout.
    std::atomic<double> doomed_stamp_percent, server_datagrams_per_second;
    std::atomic<Duration> delay;
    std::array<std::array<std::atomic<std::uint8_t>, kMaxStations>, kMaxStations> blocks;
    std::array<std::atomic<Duration>, kStationsWithDisks> sync_delays;
    // Release 0.2 has sync delays here too, of stations that never ask for them.
    std::array<std::atomic<Zone>, kMaxStations> zones;
    std::array<std::array<std::atomic<Duration>, kMaxZones>, kMaxZones> zone_delays;
    std::atomic<std::uint64_t> mtu;
    std::atomic<Duration> server_queue;
    std::atomic<std::uint32_t> throttled_disk, disk_rate;
    Duration spare;
  };
  static_assert(sizeof(Shared) == 10'056, "release 0.2 takes a board of no other size");

  void map();

  Descriptor file_;
  std::shared_ptr<Shared> shared_;
  std::shared_ptr<NetworkQueue> queue_ = std::make_shared<NetworkQueue>();
};

}  // namespace tidelock::net
