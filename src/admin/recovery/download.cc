#include "admin/recovery/download.h"

#include "admin/recovery/patience.h"
#include "base/error.h"
#include "net/clock.h"
#include "nopaxos/chunk_fetch.h"

namespace tidelock::server {
namespace {

constexpr Duration kAskEvery = 20ms;
constexpr Duration kCheckEvery = 1s;
constexpr Duration kLongestSilence = 10s;
constexpr Duration kLongestStandstill = 5min;  // Release 0.5.0 reports no progress.
constexpr std::size_t kTakenAtOnce = 1 << 20;

}  // namespace

Download::Download(const config::Config& config, std::uint8_t donor, nopaxos::Slot at_least)
    : donor_(nopaxos::replica_node(donor)),
      at_least_(at_least),
      settings_(config.protocol),
      port_(config, seal::KeyringWatch(config.cluster_key)),
      heard_at_(net::now()) {
  port_.socket().enlarge_buffers();
  poller_.watch(port_.socket().fd());
}

std::optional<nopaxos::Slot> Download::await_snapshot(const OnProgress& on_progress,
                                                      absl::FunctionRef<bool()> is_hopeless) {
  const std::string work = fmt::format("replica {} is taking a snapshot", donor_.index);
  Patience patience(kLongestStandstill);
  for (Instant ask_at = net::now(), check_at = ask_at + kCheckEvery; !offer_;) {
    if (net::now() >= check_at) {
      if (is_hopeless()) return std::nullopt;
      check_at = net::now() + kCheckEvery;
    }
    if (patience.is_over()) throw Error("replica {} has no snapshot to give", donor_.index);
    if (net::now() >= ask_at) {
      port_.send(donor_, {.body = BeginBackup{at_least_}});
      ask_at = net::now() + kAskEvery;
    }
    listen(ask_at, [&](OrderNumber, const BackupReport& report) {
      heard_at_ = net::now();
      patience.note_work(donor_.index, report.work);
      if (report.offer) offer_ = report.offer;
    });
    on_progress(work, 0, 0);
  }
  return offer_->prefix.mark.slot;
}

void Download::copy(std::uint64_t bytes_per_second, const OnProgress& on_progress,
                    absl::FunctionRef<void(ByteView)> take) {
  settings_.catch_up_bytes_per_second = bytes_per_second;
  nopaxos::ChunkFetch chunks(*offer_, nopaxos::Fetcher(settings_));
  nopaxos::Agenda agenda;

  // A chunk's index is also the number of the orders for it.
  const auto ask = [&](std::uint64_t index) {
    port_.send(donor_, {{index}, ReadBackup{offer_->id, index}});
  };
  const auto store = [&](OrderNumber index, const BackupReport& report) {
    if (report.chunk && chunks.receive(index.value, *report.chunk, net::now())) {
      heard_at_ = net::now();
    }
  };
  std::size_t taken = 0;
  for (Bytes piece; !chunks.is_done();) {
    on_progress("copying", taken + piece.size(), offer_->size);
    agenda.set_time(net::now());
    for (const auto& request : chunks.due(agenda)) nopaxos::for_each_item(request.items, ask);
    listen(agenda.now() + agenda.end_turn(kAskEvery), store);
    while (chunks.has_next()) piece += chunks.take_next();
    if (piece.size() < kTakenAtOnce && !chunks.is_done()) continue;
    take(piece);
    taken += piece.size();
    piece.clear();
  }
}

void Download::listen(Instant deadline,
                      absl::FunctionRef<void(OrderNumber, const BackupReport&)> handle) {
  poller_.wait_until(deadline);
  port_.drain([&](std::uint8_t index, const Numbered<Report>& report) {
    const auto* body = std::get_if<BackupReport>(&report.body);
    if (body && index == donor_.index) handle(report.number, *body);
  });
  if (net::now() - heard_at_ > kLongestSilence) {
    throw Error("replica {} has stopped giving its snapshot, perhaps for another backup; try again",
                donor_.index);
  }
}

}  // namespace tidelock::server
