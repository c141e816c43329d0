#include "sim/damaged_disks.h"

#include "sim/nemesis.h"
#include "sim/trials.h"
#include "sim/trusting.h"
#include "sim/workload.h"
#include "storage/file_header.h"

namespace tidelock::sim {
namespace {

using DiskImage = ReplicaHost::DiskImage;

template <class Header>
auto headers_of(const DiskImage& image) {
  std::map<decltype(Header::number), std::pair<std::string, Header>> found;
  for (const auto& [file, bytes] : image) {
    if (file.starts_with("damaged-")) continue;
    const auto header =
        storage::decode_header(ByteView(bytes).substr(0, storage::kHeaderBytes), "");
    const Header* own = header ? std::get_if<Header>(&header->contents) : nullptr;
    if (own != nullptr) found[own->number] = {file, *own};
  }
  return found;
}

void spoil(Random& random, Bytes& bytes, std::size_t offset, std::size_t size) {
  const std::size_t first = offset + random.below(size);
  const std::size_t count = random.chance(0.5) ? 1 : 1 + random.below(offset + size - first);
  for (std::size_t at = first; at < first + count; ++at) {
    bytes[at] = static_cast<char>(bytes[at] ^ (1 + random.below(255)));
  }
}

// It spares the entries that a whole disk may lack, and a frame after them with the log's digest.
void damage_what_others_have(Random& random, DiskImage& image, nopaxos::Slot everywhere) {
  std::vector<FrameOnDisk> frames = frames_of(image);
  const auto is_later = [&](const FrameOnDisk& each) {
    return each.frame.head.keep + each.frame.entries.size() >= everywhere;
  };
  frames.erase(std::ranges::find_if(frames, is_later), frames.end());
  if (!frames.empty()) frames.pop_back();  // A damaged link takes the next frame with it.
  const std::string snapshot = latest_snapshot_of(image);
  const std::uint64_t roll = random.below(8);
  if (roll == 0 && !snapshot.empty()) return void(image.erase(snapshot));
  if (roll <= 2 && !snapshot.empty()) {
    return spoil(random, image[snapshot], random.chance(0.3) ? 0 : storage::kPage, 16);
  }
  if (frames.empty()) return;
  // An earlier incident has broken the chain of links that shows where a segment belongs.
  const bool had_incident = std::ranges::any_of(
      image, [](const auto& file) { return file.first.starts_with("numbers-above-"); });
  if (roll == 3 && !had_incident)
    return spoil(random, image[random.pick(frames).file], 0, storage::kHeaderBytes);
  do {
    const FrameOnDisk& victim = random.pick(frames);
    spoil(random, image[victim.file], victim.offset, victim.frame.size);
  } while (random.chance(0.4));
}

// The marker shows whether this has hit the last write, so the group may stop, but never forgets.
void damage_anything(Random& random, DiskImage& image) {
  const std::vector<FrameOnDisk> frames = frames_of(image);
  do {
    const std::size_t back =
        random.below(random.chance(0.5) ? std::min(frames.size(), 4UL) : frames.size());
    const FrameOnDisk& victim = frames[frames.size() - 1 - back];
    Bytes& bytes = image[victim.file];
    const std::size_t offset = random.chance(0.2) ? 0 : victim.offset;
    spoil(random, bytes, offset,
          std::min(random.one_of({20UL, 200UL, 2000UL}), bytes.size() - offset));
  } while (random.chance(0.3));
}

std::vector<ReplicaHost*> draw_victims(Cluster& cluster, std::size_t spared) {
  Random& random = cluster.world().random;
  std::vector<ReplicaHost*> victims;
  for (ReplicaHost& replica : cluster.replicas()) victims.push_back(&replica);
  random.shuffle(victims);
  const std::size_t least = victims.size() / 2 + 1;
  victims.resize(least + random.below(victims.size() - spared - least + 1));
  return victims;
}

// The replicas start one by one in bad weather, and some stop again, even while they write back.
void restart_roughly(Cluster& cluster, std::span<ReplicaHost* const> victims) {
  World& world = cluster.world();
  Random& random = world.random;
  world.network.set_weather(world.plan.storm);
  for (std::size_t steps = random.below(30); steps > 0; --steps) {
    random.pick(cluster.replicas()).start();
    ReplicaHost& victim = *victims[random.below(victims.size())];
    const std::uint64_t roll = random.below(12);
    if (roll == 0) victim.crash();
    // A write that the crash has torn passes for damage, unless a start has noted the marker.
    if (roll == 1 && victim.up()) victim.cut_power();
    if (roll <= 4 && victim.up()) victim.fail_disk_after(random.below(6));
    cluster.run_for(random.between(0s, 4 * world.plan.settings.failure_timeout));
  }
  cluster.heal();
}

void damage_and_recover(Cluster& cluster) {
  Random& random = cluster.world().random;
  nopaxos::Slot everywhere{UINT64_MAX};
  for (const ReplicaHost& replica : cluster.replicas()) {
    const nopaxos::ReplicaStatus status = replica.status();
    everywhere = std::min({everywhere, status.durable, status.hard_state.sync_point});
  }
  if (random.chance(0.5)) cut_power_between_writes(cluster);
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  const std::vector<ReplicaHost*> victims = draw_victims(cluster, /*spared=*/1);
  for (ReplicaHost* victim : victims) {
    DiskImage image = victim->copy_disk();
    damage_what_others_have(random, image, everywhere);
    victim->roll_back(image);
  }
  const nopaxos::View before = cluster.world().invariants.newest_view();
  restart_roughly(cluster, victims);
  const auto is_back = [&] { return cluster.world().invariants.newest_view() > before; };
  cluster.eventually("the repaired disks elect a leader with no operator", is_back);
  // The disks that were still lost then are simply admitted. A reboot may have interrupted that.
  cluster.eventually("every disk is verified", [&] {
    trust_disks_if_needed(cluster);
    return std::ranges::all_of(cluster.replicas(),
                               [](const ReplicaHost& each) { return each.status().voting; });
  });
  cluster.settle();
}

void damage_beyond_measure(Cluster& cluster) {
  for (ReplicaHost& replica : cluster.replicas()) replica.crash();
  for (ReplicaHost* victim : draw_victims(cluster, /*spared=*/0)) {
    DiskImage image = victim->copy_disk();
    damage_anything(cluster.world().random, image);
    victim->roll_back(image);
  }
  cluster.heal();
  cluster.run_for(3s);
}

}  // namespace

std::vector<FrameOnDisk> frames_of(const DiskImage& image) {
  std::vector<FrameOnDisk> frames;
  const auto segments = headers_of<storage::SegmentHeader>(image);
  for (const auto& [number, segment] : segments) {
    if (number < segments.rbegin()->second.second.oldest) continue;
    const auto& [file, header] = segment;
    const ByteView bytes = image.at(file);
    std::size_t offset = storage::kHeaderBytes;
    for (storage::Link link = header.previous;
         std::optional frame = storage::get_frame(bytes.substr(offset), header.salt, link);) {
      link = frame->link;
      offset += frames.emplace_back(FrameOnDisk{file, offset, std::move(*frame)}).frame.size;
    }
  }
  return frames;
}

std::string latest_snapshot_of(const DiskImage& image) {
  const auto snapshots = headers_of<storage::SnapshotHeader>(image);
  return snapshots.empty() ? "" : snapshots.rbegin()->second.first;
}

void cut_power_between_writes(Cluster& cluster) {
  for (ReplicaHost& replica : cluster.replicas()) replica.pause();
  cluster.run_for(100 * cluster.world().plan.sync_time);
  for (ReplicaHost& replica : cluster.replicas()) replica.cut_power();
}

// A storm comes first, so that the WALs have promises, truncations and fetched snapshots.
void live_with_damaged_disks(Cluster& cluster) {
  World& world = cluster.world();
  Workload workload(cluster);
  workload.use_records();
  const auto calm_down = [&] {
    world.network.drop_stragglers();
    cluster.run_for(world.random.between(200ms, 600ms));
    cluster.settle();
  };
  Nemesis nemesis(cluster);
  nemesis.rage(world.random.between(0s, 2s));
  recover_with_a_majority(cluster);
  cluster.heal();
  do {
    calm_down();
    damage_and_recover(cluster);
  } while (world.random.chance(0.4));
  calm_down();
  damage_beyond_measure(cluster);
}

}  // namespace tidelock::sim
