#include "leases/containers/packed_host.h"

#include <arpa/inet.h>

#include <atomic>
#include <bit>
#include <mutex>

#include "base/check.h"
#include "leases/operations/actor.h"

namespace tidelock::leases {
namespace {

constexpr std::uint32_t kMulticastRange = 0xe000'0000;
constexpr std::uint32_t kHostCells = 1U << 28;  // More than the claims and clients of any machine.
constexpr std::uint32_t kHostsPerChunk = 1U << 12;

struct HostCell {
  std::array<char, kMaxHost> bytes;
  std::uint32_t size;
  std::atomic<std::uint32_t> users;  // In a free cell, the number of the next free one.
};

// For the whole process. Cells never move, so they are read without the mutex.
class HostCells {
 public:
  HostCell& operator[](std::uint32_t number) {
    return chunks_[number / kHostsPerChunk][number % kHostsPerChunk];
  }
  std::uint32_t take() {
    const std::scoped_lock lock(mutex_);
    if (free_ > 0) {
      --free_;
      return std::exchange(first_free_, (*this)[first_free_].users.load());
    }
    check(used_ < kHostCells, "every host has a cell");
    if (used_ % kHostsPerChunk == 0) chunks_[used_ / kHostsPerChunk] = new HostCell[kHostsPerChunk];
    return used_++;
  }
  void give_back(std::uint32_t number) {
    const std::scoped_lock lock(mutex_);
    (*this)[number].users = std::exchange(first_free_, number);
    ++free_;
  }

 private:
  std::mutex mutex_;
  std::array<HostCell*, kHostCells / kHostsPerChunk> chunks_{};
  std::uint32_t used_ = 0;
  std::uint32_t free_ = 0;
  std::uint32_t first_free_ = 0;
};

HostCells& host_cells() {
  static constinit HostCells cells;
  return cells;
}

}  // namespace

PackedHost::PackedHost(ByteView host) {
  if (host.size() == bytes_.size()) host.copy(bytes_.data(), bytes_.size());
  if (host.empty() || (host.size() == bytes_.size() && !is_shared())) return;
  const std::uint32_t number = host_cells().take();
  HostCell& cell = host_cells()[number];
  cell.size = static_cast<std::uint32_t>(host.copy(cell.bytes.data(), cell.bytes.size()));
  cell.users = 1;
  bytes_ = std::bit_cast<Four>(htonl(kMulticastRange | number));
}

std::uint32_t PackedHost::cell_number() const {
  return ntohl(std::bit_cast<std::uint32_t>(bytes_)) % kHostCells;
}

ByteView PackedHost::shared_view() const {
  const HostCell& cell = host_cells()[cell_number()];
  return {cell.bytes.data(), cell.size};
}

void PackedHost::share() const { ++host_cells()[cell_number()].users; }

void PackedHost::release() const {
  if (--host_cells()[cell_number()].users == 0) host_cells().give_back(cell_number());
}

}  // namespace tidelock::leases
