#include "nopaxos/sequencer/deputies.h"

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr Duration kPeriod = 100ms;  // Over which calls are counted.
// Moving a client costs several datagrams, so it is done at a pace, and not undone at every lull.
constexpr unsigned kSentAwayPerHeartbeat = 256;
constexpr Duration kBusyFor = 30s;
constexpr Duration kForgetAfter = 1s;

}  // namespace

Deputies::Deputies(const Settings& settings, const Session& session, Network& network,
                   Courier& own_doors)
    : settings_(settings),
      session_(session.number),
      network_(network),
      own_doors_(own_doors),
      shares_{.stamping = session.sequencer_index} {}

void Deputies::inherit(const Shares& shares, Instant now) {
  last_busy_ = now;
  for (std::uint8_t deputy = 0; deputy < kMaxSequencers; ++deputy) {
    if (shares.deputies[deputy]) heard_from(deputy, now);
  }
}

void Deputies::heard_from(std::uint8_t deputy, Instant now) {
  if (!last_busy_ || deputy == shares_.stamping) return;
  shares_.deputies[deputy] = true;
  heard_at_[deputy] = now;
}

bool Deputies::send_away(ConnectionId connection) {
  if (may_send_away_ == 0 || shares_.belongs_at(shares_.stamping, connection)) return false;
  if (!sent_away_.insert(connection).second) return false;
  --may_send_away_;
  return true;
}

void Deputies::advance(Agenda& agenda, Duration linger) {
  if (settings_.sequencer_hosts == 1) return;
  const Instant now = agenda.now();
  if (calls_ * (1s / kPeriod) > settings_.deputies_above) last_busy_ = now;
  if (agenda.every(kPeriod, next_period_)) calls_ = 0;
  if (last_busy_ && now - *last_busy_ > kBusyFor) {
    last_busy_.reset();
    shares_.deputies = {};
  }
  if (!last_busy_ || !agenda.every(settings_.heartbeat_interval, appoint_at_)) return;
  appoint(now, linger / 2);
  may_send_away_ = kSentAwayPerHeartbeat;
  if (agenda.every(kForgetAfter, forget_at_)) sent_away_.clear();
}

void Deputies::appoint(Instant now, Duration linger) {
  for (std::uint8_t deputy = 0; deputy < kMaxSequencers; ++deputy) {
    if (now - heard_at_[deputy] > settings_.failure_timeout) shares_.deputies[deputy] = false;
  }
  for (std::uint8_t deputy = 0; deputy < settings_.sequencer_hosts; ++deputy) {
    if (deputy == shares_.stamping) continue;
    network_.send(sequencer_node(deputy), Appointment{session_, shares_, deputy, linger});
  }
}

void Deputies::deliver(const Certificate& certificate, ByteView outputs) {
  if (settings_.sequencer_hosts == 1) return own_doors_.deliver(certificate, outputs);
  wire::decode_each<Output>(outputs, [&](const Output& output) {
    add(deputy_of(output.call).value_or(shares_.stamping), certificate, output);
    if (output.call != CallId{}) return;
    // Nothing says where a notice's client is, so it goes to both places where it may be.
    const std::uint8_t home = shares_.home_of(output.connection);
    if (home != shares_.stamping) add(home, certificate, output);
  });
  for (std::uint8_t to = 0; to < kMaxSequencers; ++to) pass_on(to, certificate);
}

void Deputies::add(std::uint8_t to, const Certificate& certificate, const Output& output) {
  if (outputs_[to].size() + output.body.size() > kMaxOutputBody) pass_on(to, certificate);
  const CallId call = to == shares_.stamping ? output.call : as_sent(output.call);
  wire::put(outputs_[to], Output{output.connection, call, output.body});
}

void Deputies::pass_on(std::uint8_t to, const Certificate& certificate) {
  Bytes& outputs = outputs_[to];
  if (outputs.empty()) return;
  if (to == shares_.stamping) {
    own_doors_.deliver(certificate, outputs);
  } else {
    network_.send(sequencer_node(to), ForwardedAnswers{certificate, outputs});
  }
  outputs.clear();
}

}  // namespace tidelock::nopaxos
