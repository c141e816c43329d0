#include "server/sequencer/doors.h"

#include <algorithm>
#include <bitset>
#include <tuple>

#include "net/cores.h"

#include "leases/urgency.h"
#include "net/clock.h"

namespace tidelock::server {
namespace {

constexpr std::size_t kCoresPerDoor = 4;
constexpr std::size_t kMostDoorsByDefault = 6;

std::size_t door_count(const config::Config& config) {
  if (config.doors > 0) return config.doors;
  return std::clamp<std::size_t>(net::usable_cores() / kCoresPerDoor, 1, kMostDoorsByDefault);
}

}  // namespace

Doors::Doors(const Setup& setup, Bell& cores_bell) {
  const net::Address address =
      setup.config.sequencers[setup.self().index].client_address.resolve_local();
  for (net::UdpSocket& socket :
       net::UdpSocket::steered(address, door_count(setup.config), seal::kSteeringOffset)) {
    doors_.push_back(
        std::make_unique<DoorThread>(setup, size(), std::move(socket), cores_bell, throttle_));
  }
}

bool Doors::have_requests() const {
  return std::ranges::any_of(doors_, [](auto& door) { return door->requests().has_letters(); });
}

bool Doors::pass_requests_to(nopaxos::Sequencer& sequencer) {
  bool any = false;
  for (const auto& door : doors_) {
    any |= door->requests().read([&](const nopaxos::Request& request) {
      const auto why = sequencer.submit(request, leases::is_urgent_encoded);
      if (!why) return;
      std::ignore = door->letters().put(Refused{request.caller.connection, {request.call, *why}});
    });
  }
  if (any) quota_reader_.note_calls();
  quota_reader_.ask_if_due(sequencer, net::now());
  return any;
}

void Doors::deliver(const nopaxos::Certificate& certificate, ByteView outputs) {
  certified_.clear();
  wire::put(certified_, nopaxos::ToClient(nopaxos::Certified{certificate}));
  if (std::exchange(session_is_new_, false)) {
    for (const auto& door : doors_) std::ignore = door->letters().put(Announcement{certified_});
  }
  std::bitset<config::kMaxDoors> has_proof;
  wire::decode_each<nopaxos::Output>(outputs, [&](const nopaxos::Output& output) {
    if (output.connection == nopaxos::kSequencersConnection) return quota_reader_.on_answer(output);
    const std::size_t door = seal::door_of(output.connection, size());
    Mailbox<ToDoor>& letters = doors_[door]->letters();
    if (!has_proof[door]) has_proof[door] = letters.put(Proof{certified_});
    if (has_proof[door]) std::ignore = letters.put(output);
  });
}

void Doors::announce_session_change(const nopaxos::SequencerStatus& status) {
  quota_reader_.start_over();  // Its answer brings the first certificate, even with no clients.
  // An announcement would draw the deputies' clients here too.
  session_is_new_ = status.active && !status.has_deputies;
  for (const auto& door : doors_) std::ignore = door->letters().put(SessionChanged{status.active});
}

void Doors::post() {
  for (const auto& door : doors_) door->letters().post();
}

void Doors::add_counts_to(SequencerReport& report) const {
  for (const auto& door : doors_) door->add_counts_to(report);
}

}  // namespace tidelock::server
