#include "nopaxos/sequencer/deputy.h"

#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

// Longer than a failover: were all clients to go to the new sequencer, they would swamp it.
constexpr Duration kAppointmentLasts = 1s;

}  // namespace

void Deputy::accept(const Appointment& appointment, Instant now) {
  if (std::max(appointment.deputy, appointment.shares.stamping) >= kMaxSequencers) return;
  if (appointment_ && appointment.session < appointment_->session) return;
  appointment_ = appointment;
  appointment_->shares.deputies[appointment.deputy] = true;  // Even if our answers come late.
  appointed_at_ = now;
  send();  // With no calls, it still shows that we are here.
}

void Deputy::resign() {
  appointment_.reset();
  waiting_.clear();
}

bool Deputy::serves(ConnectionId connection) const {
  return appointment_ && appointment_->shares.belongs_at(appointment_->deputy, connection);
}

void Deputy::forward(const Request& request, bool urgent) {
  encoded_.clear();
  wire::put(encoded_, ForwardedCall{request, urgent});
  if (waiting_.size() + encoded_.size() > kMaxBatch) send();
  waiting_ += encoded_;
}

void Deputy::advance(Agenda& agenda) {
  if (!appointment_) return;
  if (agenda.reached(appointed_at_ + kAppointmentLasts)) return resign();
  if (!waiting_.empty() && agenda.every(appointment_->linger, send_at_)) send();
}

void Deputy::send() {
  if (appointment_) {
    network_.send(sequencer_node(appointment_->shares.stamping), ForwardedCalls{waiting_});
  }
  waiting_.clear();
}

}  // namespace tidelock::nopaxos
