#include "net/faults.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/error.h"

namespace tidelock::net {

FaultBoard::FaultBoard()
    : file_(::memfd_create("tidelock-faults", MFD_CLOEXEC), "create a fault board") {
  require(::ftruncate(file_.get(), sizeof(Shared)), "create a fault board");
  map();
}

FaultBoard::FaultBoard(const std::string& path)
    : file_(::open(path.c_str(), O_RDWR | O_CLOEXEC), "open the fault board " + path) {
  if (::lseek(file_.get(), 0, SEEK_END) != sizeof(Shared)) {
    throw Error("{} is not a fault board; only the bench and the tests make those", path);
  }
  map();
}

void FaultBoard::map() {
  void* memory =
      ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  if (memory == MAP_FAILED) throw Error("cannot map a fault board: {}", last_error());
  shared_ = {static_cast<Shared*>(memory),
             [](Shared* shared) { ::munmap(shared, sizeof *shared); }};
}

std::string FaultBoard::path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get());
}

void FaultBoard::set_weather(const Weather& weather) {
  shared_->seed = weather.seed;
  shared_->loss_run = weather.loss_run;
  shared_->loss_percent = weather.loss_percent;
  shared_->duplicate_percent = weather.duplicate_percent;
  shared_->reorder_percent = weather.reorder_percent;
  shared_->spares_clients = weather.spares_clients;
  shared_->doomed_stamp_percent = weather.doomed_stamp_percent;
  shared_->delay = weather.delay;
  shared_->server_datagrams_per_second = weather.server_datagrams_per_second;
  shared_->mtu = weather.mtu;
  shared_->server_queue = weather.server_queue;
}

void FaultBoard::block(Station from, Station to, bool on) {
  auto& blocks = shared_->blocks.at(from).at(to);
  if (on) ++blocks;
  if (!on && blocks > 0) --blocks;
}

void FaultBoard::delay_syncs(Station station, Duration delay) {
  shared_->sync_delays.at(station) = delay;
}

void FaultBoard::throttle_disk(Station station, std::uint32_t bytes_per_second) {
  shared_->throttled_disk = station;
  shared_->disk_rate = bytes_per_second;
}

std::uint32_t FaultBoard::disk_rate(Station station) const {
  return shared_->throttled_disk == station ? shared_->disk_rate.load() : 0;
}

void FaultBoard::place(Station station, Zone zone) { shared_->zones.at(station) = zone; }

void FaultBoard::delay_between(Zone one, Zone other, Duration delay) {
  shared_->zone_delays.at(one).at(other) = shared_->zone_delays[other][one] = delay;
}

Duration FaultBoard::zone_delay(Station from, Station to, const Address& peer) const {
  const auto zone_of = [&](Station station) -> Zone {
    if (station != kClientStation) return shared_->zones[station] % kMaxZones;
    return static_cast<unsigned char>(peer.ip()[2]) >> kZoneShift;
  };
  return shared_->zone_delays[zone_of(from)][zone_of(to)];
}

Weather FaultBoard::weather() const {
  return {shared_->loss_percent,
          shared_->loss_run,
          shared_->duplicate_percent,
          shared_->reorder_percent,
          shared_->seed,
          shared_->spares_clients,
          shared_->doomed_stamp_percent,
          shared_->delay,
          shared_->server_datagrams_per_second,
          static_cast<std::uint32_t>(shared_->mtu),
          shared_->server_queue};
}

bool FaultBoard::blocked(Station from, Station to) const { return shared_->blocks[from][to] > 0; }

bool FaultBoard::dooms_stamp(std::uint64_t slot) const {
  constexpr std::uint64_t kStepsPerPercent = 1000;
  const std::uint64_t luck = XXH3_64bits_withSeed(&slot, sizeof slot, shared_->seed);
  return static_cast<double>(luck % (100 * kStepsPerPercent)) <
         shared_->doomed_stamp_percent * kStepsPerPercent;
}

Duration FaultBoard::sync_delay(Station station) const { return shared_->sync_delays[station]; }

}  // namespace tidelock::net
