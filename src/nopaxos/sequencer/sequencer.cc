#include "nopaxos/sequencer/sequencer.h"

#include "base/overloaded.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

// An order may name a session that we have yet to hear of, but must not lie in wait for a later
// one.
constexpr Duration kNewsArrivesWithin = 1s;

}  // namespace

Sequencer::Sequencer(const Settings& settings, Network& network, Courier& courier, Entropy entropy)
    : settings_(settings),
      network_(network),
      courier_(courier),
      entropy_(std::move(entropy)),
      id_{entropy_()} {}

std::optional<Refusal::Reason> Sequencer::submit(const Request& request, UrgencyTest is_urgent) {
  if (stamper_) {
    if (deputies_->send_away(request.caller.connection)) {
      events_.count(Event::kSentToDeputy);
      return Refusal::Reason::kStandby;
    }
    deputies_->count_call();
    if (stamper_->submit(request, is_urgent)) return std::nullopt;
  } else if (deputy_.serves(request.caller.connection)) {
    events_.count(Event::kRequestForwarded);
    deputy_.forward(request, is_urgent(request.body));
    return std::nullopt;
  }
  events_.count(Event::kRequestRefused);
  return stamper_ ? Refusal::Reason::kOverloaded : Refusal::Reason::kStandby;
}

void Sequencer::receive(Node from, const Message& message, Instant now) {
  if (from.role == Role::kSequencer) return receive_from_sequencer(from.index, message, now);
  if (from.index >= settings_.group.replicas) return events_.count(Event::kMessageDropped);
  const auto handlers = Overloaded{
      [&](const Votes& votes) {
        if (stamper_) stamper_->receive(from.index, votes, now);
      },
      [&](const Results& results) {
        if (stamper_ && results.view.leader == from.index) stamper_->receive(results, now);
      },
      [&](const GapRequest& request) {
        if (stamper_) stamper_->answer(from, request);
      },
      [&](const Ping& ping) { network_.send(from, ping); },
      [&](const SessionSaved& saved) { learn(saved.session, now); },
      [&](const auto&) { events_.count(Event::kMessageDropped); },
  };
  std::visit(handlers, message);
}

void Sequencer::receive_from_sequencer(std::uint8_t from, const Message& message, Instant now) {
  const auto handlers = Overloaded{
      [&](const Appointment& appointment) {
        if (stamper_ || retiring_ || appointment.session < latest_.number) return;
        deputy_.accept(appointment, now);
      },
      [&](const ForwardedCalls& forwarded) {
        if (!stamper_ || from >= kMaxSequencers) return;
        deputies_->heard_from(from, now);
        wire::decode_each<ForwardedCall>(
            forwarded.calls, [&](ForwardedCall& call) { submit_forwarded(from, call); });
      },
      [&](const ForwardedAnswers& answers) {
        courier_.deliver(answers.certificate, answers.outputs);
      },
      [&](const auto&) { events_.count(Event::kMessageDropped); },
  };
  std::visit(handlers, message);
}

// What a full queue cannot take is lost, as if on the way here.
void Sequencer::submit_forwarded(std::uint8_t deputy, ForwardedCall& call) {
  if (call.request.body.size() > kMaxRequestBody) return events_.count(Event::kMessageDropped);
  call.request.call = through(deputy, call.request.call);
  deputies_->count_call();
  const UrgencyTest says =
      call.urgent ? +[](ByteView) { return true; } : +[](ByteView) { return false; };
  if (!stamper_->submit(call.request, says)) events_.count(Event::kRequestRefused);
}

Instant Sequencer::advance(Instant now) {
  agenda_.set_time(now);
  if (urgently_replacing_ > latest_.number && agenda_.reached(urged_at_ + kNewsArrivesWithin)) {
    urgently_replacing_.reset();
  }
  if (stamper_) {
    deputies_->advance(agenda_, stamper_->linger());
    stamper_->advance(agenda_, events_);
  }
  deputy_.advance(agenda_);
  if (stamper_ && retiring_) ask_to_be_replaced();
  if (!stamper_ && !retiring_) apply_for_session();
  return now + agenda_.end_turn(2 * settings_.heartbeat_interval);
}

void Sequencer::take_over(SessionNumber replaces) {
  urgently_replacing_ = replaces;
  urged_at_ = agenda_.now();
  apply_at_ = {};
}

void Sequencer::retire() {
  retiring_ = true;
  deputy_.resign();
}

SequencerStatus Sequencer::status() const {
  SequencerStatus status{.active = stamper_.has_value(), .session = latest_, .events = events_};
  if (stamper_) {
    status.has_deputies = deputies_->shares().any_deputy();
    status.stamped = stamper_->relay().stamped();
    status.saved = stamper_->relay().saved();
    status.answered = stamper_->relay().answered();
    status.requests_in_flight = stamper_->queued() + stamper_->relay().open_requests();
  }
  return status;
}

void Sequencer::learn(const Session& session, Instant now) {
  if (session.number <= latest_.number) return;
  latest_ = session;
  apply_at_ = {};
  if (stamper_) {
    events_.count(Event::kSequencerSuperseded);
    stamper_.reset();
    deputies_.reset();
    id_ = {entropy_()};
  } else if (session.sequencer == id_) {
    // The clock starts only now, after every stamp that the last session got into the log.
    deputies_.emplace(settings_, session, network_, courier_);
    stamper_.emplace(settings_, session, network_, *deputies_, now);
    if (const auto& appointment = deputy_.appointment())
      deputies_->inherit(appointment->shares, now);
    deputy_.resign();
  }
}

void Sequencer::apply_for_session() {
  const bool urgent = urgently_replacing_ == latest_.number;
  const Duration interval =
      urgent ? settings_.heartbeat_interval / 4 : settings_.heartbeat_interval * 2;
  if (!agenda_.every(interval, apply_at_)) return;
  network_.multicast(SessionRequest{latest_.number, id_, urgent});
}

void Sequencer::ask_to_be_replaced() {
  if (!agenda_.every(settings_.heartbeat_interval / 8, apply_at_)) return;
  network_.multicast(SessionEnding{latest_.number});
}

}  // namespace tidelock::nopaxos
