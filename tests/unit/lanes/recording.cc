#include "unit/lanes/recording.h"

#include "base/check.h"
#include "leases/logged_limits.h"
#include "protocol/batch_writer.h"
#include "wire/codec.h"

namespace tidelock::leases {
namespace {

constexpr std::size_t kSlots = 5000;

Bytes encode_ask(const MixedFleet::Ask& ask, std::size_t place) {
  return wire::encode(nopaxos::Request{ask.caller, {place + 1}, wire::encode(ask.request)});
}

}  // namespace

std::vector<Setting> all_settings() {
  return {
      {"many_meetings"},
      {"few_meetings", {}, {.rare_in = 150}},
      {"few_names", {}, {.names = 12, .rare_in = 100}},
      {"limit_of_leases", {.max_leases = 90}, {.rare_in = 60}},
      {"limit_of_waiters", {.max_waiters = 15}, {.names = 60, .rare_in = 60}},
      {"limit_of_results", {.max_results = 30}, {.rare_in = 60}},
      {"quota_of_leases", {}, {.rare_in = 60, .team = {.leases = 40}}},
      {"quota_of_waiters", {}, {.names = 60, .rare_in = 60, .team = {.waiters = 5}}},
      {"short_history", {.max_changes = 50}, {.rare_in = 60}},
      {"no_spare_tokens", {}, {.rare_in = 60}, 2us},
      {"slow_ticks", {}, {.rare_in = 60}, 8ms},
      {"doubt", {}, {.names = 60, .rare_in = 60}, 4ms, /*has_doubt=*/true},
  };
}

Bytes outputs_of(const nopaxos::Job& job) {
  Bytes all;
  for (std::size_t part = 0; part < job.outputs.parts(); ++part) all += job.outputs.part(part);
  return all;
}

Recording::Recording(const Setting& setting, std::uint64_t seed, std::size_t spread_from)
    : machine(setting.limits, {spread_from}), fleet_(seed, setting.shape) {
  run({.entry = nopaxos::ConfigEntry(first_config(setting.limits))});
  nopaxos::BatchWriter writer;
  Duration clock{};
  for (std::size_t slot = 0; slot < kSlots; ++slot) {
    std::vector<MixedFleet::Ask> asks;
    clock += Duration(fleet_.below(setting.step.count()));
    writer.begin(nopaxos::BatchEncoding::kCompact, {clock}, WallTime(nopaxos::kDateOrigin + 1h));
    if (setting.has_doubt && slot % 2500 > 200) writer.mark_in_doubt();
    for (std::size_t left = fleet_.is_ready() ? fleet_.below(12) : 1; left > 0; --left) {
      asks.push_back(fleet_.next());
      check(writer.add(encode_ask(asks.back(), asks.size() - 1)), "so few requests fit a batch");
    }
    run({.entry = nopaxos::Stamped{Bytes(writer.finish())}}, asks);
    if (!fleet_.is_ready() || fleet_.below(4) > 0) continue;

    asks.clear();
    RecordedJob reads{nopaxos::Job::Kind::kRead};
    for (std::size_t left = 1 + fleet_.below(5); left > 0; --left) {
      asks.push_back(fleet_.next_read(/*of_one_name=*/fleet_.below(setting.shape.rare_in) > 0));
      reads.reads += encode_ask(asks.back(), asks.size() - 1);
    }
    run(std::move(reads), asks);
  }
}

void Recording::run(RecordedJob job, const std::vector<MixedFleet::Ask>& asks) {
  stage_.jobs().submit([&](nopaxos::Job& next) {
    next.kind = job.kind;
    next.entry = job.entry;
    next.piece = job.reads;
    next.awaited = true;
  });
  stage_.work();
  stage_.report();
  stage_.jobs().collect([&](const nopaxos::Job& done) {
    job.outputs = outputs_of(done);
    if (job.kind == nopaxos::Job::Kind::kApply) job.fingerprint = done.fingerprint;
  });
  wire::Cursor in(job.outputs);
  for (const MixedFleet::Ask& ask : asks) {
    nopaxos::Output output;
    const bool is_placed = job.kind == nopaxos::Job::Kind::kApply && in.varint() != 0;
    is_placed ? wire::get(in, output.body) : wire::get(in, output);
    fleet_.take(ask, results.emplace_back(wire::decode<Result>(output.body).value()));
  }
  jobs.push_back(std::move(job));
}

}  // namespace tidelock::leases
