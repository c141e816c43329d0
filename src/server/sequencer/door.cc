#include "server/sequencer/door.h"

#include <algorithm>
#include <functional>

#include "base/overloaded.h"
#include "leases/secrets.h"
#include "wire/codec.h"

namespace tidelock::server {

Door::Door(const seal::Keyring& keyring, Throttle& throttle, Outlet& outlet)
    : gate_(keyring, std::bind_front(&Throttle::admit_hello, &throttle)),
      secret_hash_(keyring.secret_hash()),
      throttle_(throttle),
      outlet_(outlet) {}

void Door::from_client(const net::Datagram& datagram, Instant now) {
  std::visit(Overloaded{
                 [&](const seal::FromClient& client) { on_calls(client, now); },
                 [&](const seal::HelloReply& reply) {
                   outlet_.to_client({datagram.peer, reply.datagram});
                 },
                 [&](const seal::Dropped& dropped) {
                   drops_.count(dropped.why);
                   if (dropped.rejection.empty()) return;
                   outlet_.to_client({datagram.peer, dropped.rejection});
                 },
             },
             gate_.open(datagram.bytes, datagram.peer.bytes(), now, opened_));
}

// A datagram counts whole or not at all.
void Door::on_calls(const seal::FromClient& client, Instant now) {
  calls_.clear();
  const bool decoded = wire::decode_each<nopaxos::ToSequencer>(
      client.messages, [&](auto& message) { calls_.push_back(std::get<nopaxos::Call>(message)); });
  const auto is_valid = [](const nopaxos::Call& call) {
    return call.id.value > 0 && call.body.size() <= nopaxos::kMaxRequestBody;
  };
  if (!decoded || !std::ranges::all_of(calls_, is_valid)) {
    return drops_.count(seal::Drop::kMalformed);
  }
  for (const nopaxos::Call& call : calls_) {
    if (throttle_.admit_call(client.caller.credential, client.pace, now)) {
      on_call({client.caller, call.id, leases::hash_secrets(call.body, secret_hash_, hashed_)},
              now);
    } else {
      ++counts_.calls_over_rate;
      refuse({client.caller.connection, {call.id, nopaxos::Refusal::Reason::kOverRate}});
    }
  }
}

void Door::on_call(const nopaxos::Request& request, Instant now) {
  const RecentCalls::Key key{request.caller.connection, request.call};
  switch (recent_.arrived(key, now)) {
    case RecentCalls::Verdict::kPassOn:
      if (outlet_.to_core(request)) return;
      return refuse({key.connection, {key.call, nopaxos::Refusal::Reason::kOverloaded}});
    case RecentCalls::Verdict::kHoldBack:
      ++counts_.retries_held_back;
      return;
    case RecentCalls::Verdict::kAnswered:
      ++counts_.retries_answered;
      const ByteView reply = recent_.reply(key);
      Parcel& parcel = parcel_with_room(key.connection, reply.size());
      parcel.messages.append(reply);
      parcel.proof = 0;
      return;
  }
}

void Door::from_core(const ToDoor& letter, Instant now) {
  std::visit(Overloaded{
                 [&](const Proof& proof) {
                   proof_ = proof.certified;
                   ++proof_number_;
                 },
                 [&](const nopaxos::Output& output) { on_output(output, now); },
                 [&](const Refused& refused) { refuse(refused); },
                 [&](SessionChanged change) { recent_.session_changed(change.ours); },
                 [&](const Announcement& announcement) {
                   announcement_ = announcement.certified;
                   uninformed_ = gate_.heard_since(now - kWaitersSpeakWithin);
                 },
             },
             letter);
}

void Door::on_output(const nopaxos::Output& output, Instant now) {
  const ByteView answer = encode(nopaxos::Answer{output.call, output.body});
  if (output.call.value > 0)
    recent_.answered({output.connection, output.call}, proof_, answer, now);

  Parcel& parcel = parcel_with_room(output.connection, proof_.size() + answer.size());
  if (std::exchange(parcel.proof, proof_number_) != proof_number_) parcel.messages.append(proof_);
  parcel.messages.append(answer);
}

void Door::refuse(const Refused& refused) {
  recent_.refused({refused.connection, refused.refusal.call});
  const ByteView refusal = encode(refused.refusal);
  parcel_with_room(refused.connection, refusal.size()).messages.append(refusal);
}

ByteView Door::encode(const nopaxos::ToClient& message) {
  encoded_.clear();
  wire::put(encoded_, message);
  return encoded_;
}

Door::Parcel& Door::parcel_with_room(nopaxos::ConnectionId connection, std::size_t room) {
  Parcel& parcel = parcels_[connection.high % kParcels];
  if (parcel.messages.empty()) begun_.push_back(&parcel);
  if (parcel.connection != connection || parcel.messages.size() + room > wire::kMaxMessage) {
    send(parcel);
  }
  parcel.connection = connection;
  return parcel;
}

void Door::send(Parcel& parcel) {
  if (parcel.messages.empty()) return;
  sealed_.clear();
  // A client that has not called on us since we started has no address here. It will retry.
  if (const auto source = gate_.seal(parcel.connection, parcel.messages, sealed_)) {
    outlet_.to_client({net::Address::from_bytes(*source), sealed_});
  }
  parcel.messages.clear();
  parcel.proof = 0;
}

void Door::announce_to_some() {
  for (std::size_t i = 0; i < kAnnouncementsPerFlush && !uninformed_.empty(); ++i) {
    Parcel& parcel = parcel_with_room(uninformed_.back(), announcement_.size());
    parcel.messages.append(announcement_);
    parcel.proof = 0;
    uninformed_.pop_back();
  }
}

void Door::flush() {
  announce_to_some();
  for (Parcel* parcel : begun_) send(*parcel);
  begun_.clear();
}

DoorCounts Door::counts() const {
  DoorCounts counts = counts_;
  counts.connections = gate_.connections();
  counts.latencies = recent_.latencies();
  return counts;
}

}  // namespace tidelock::server
