// Writes and reads the requests of a real cluster's log in both encodings of a batch. See
// journal/cluster-version-4.md.
//
//   tidelock bench WORKLOAD --folder FOLDER
//   batch_costs FOLDER/tidelock.toml
#include <fmt/core.h>

#include "base/error.h"
#include "net/clock.h"
#include "net/entropy.h"
#include "protocol/batch_writer.h"
#include "protocol/parsed_batch.h"
#include "server/disk_options.h"
#include "storage/storage.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr std::size_t kRequests = 20'000;  // So few stay in the cache, as a sequencer's queue does.
constexpr int kRounds = 100;

// From the middle of the entries that a restart would keep in memory.
std::vector<Bytes> sample_requests(const config::Config& config) {
  const storage::PosixDisk::Options options = server::disk_options(config, 0);
  storage::PosixDisk disk(options);
  std::vector<Bytes> requests;
  for (const LoggedEntry& logged :
       storage::Storage(disk, options.owner, net::system_entropy).take_recovered().entries) {
    const auto* stamped = std::get_if<Stamped>(&logged.entry);
    if (stamped == nullptr) continue;
    const ParsedBatch batch(stamped->batch);
    for (const Request& request : batch.requests()) requests.push_back(wire::encode(request));
  }
  if (requests.size() < 2 * kRequests) throw Error("the log is too short");
  const auto middle = requests.begin() + std::ssize(requests) / 2;
  return {middle, middle + kRequests};
}

double least_nanoseconds_each(const auto& work) {
  Duration least = Duration::max();
  for (int round = 0; round < kRounds; ++round) {
    const Duration began = net::read_clock(CLOCK_THREAD_CPUTIME_ID);
    work();
    least = std::min(least, net::read_clock(CLOCK_THREAD_CPUTIME_ID) - began);
  }
  return static_cast<double>(least.count()) / kRequests;
}

void measure(std::string_view name, BatchEncoding encoding, const std::vector<Bytes>& requests) {
  BatchWriter writer;
  std::vector<Bytes> batches(requests.size());
  std::size_t count = 0;
  const double writing = least_nanoseconds_each([&] {
    count = 0;
    for (auto next = requests.begin(); next != requests.end(); batches[count++] = writer.finish()) {
      writer.begin(encoding, {1h}, WallTime(500'000h));
      while (next != requests.end() && writer.add(*next)) ++next;
    }
  });
  batches.resize(count);
  ParsedBatch parsed;
  const double reading = least_nanoseconds_each([&] {
    for (const Bytes& batch : batches) parsed.parse(batch);
  });
  double bytes = 0;
  for (const Bytes& batch : batches) bytes += static_cast<double>(batch.size());
  fmt::print("{:8}{:.1f} requests a slot; each {:.1f} bytes, {:.1f} ns to write, {:.1f} to read\n",
             name, static_cast<double>(kRequests) / static_cast<double>(count), bytes / kRequests,
             writing, reading);
}

}  // namespace
}  // namespace tidelock::nopaxos

int main(int count, char** words) {
  using namespace tidelock::nopaxos;
  if (count != 2) return std::fputs("usage: batch_costs CONFIGURATION\n", stderr), 2;
  const std::vector requests = sample_requests(tidelock::config::load(words[1]));
  measure("plain", BatchEncoding::kPlain, requests);
  measure("compact", BatchEncoding::kCompact, requests);
}
