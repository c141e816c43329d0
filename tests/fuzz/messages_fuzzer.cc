// Everything that travels inside a seal. Whatever decodes must encode to the very same bytes.
#include <array>

#include "fuzz/input.h"
#include "leases/validation.h"
#include "protocol/client_messages.h"
#include "protocol/messages.h"
#include "server/reports.h"
#include "wire/protobuf.h"

namespace tidelock::fuzz {
namespace {

template <class T>
void round_trip(ByteView bytes) {
  const std::optional value = wire::decode<T>(bytes);
  if (!value) return;
  check(wire::encode(*value) == bytes, "a value has one encoding");
  if constexpr (std::same_as<T, leases::Request>) {
    const bool valid = !leases::find_problem(*value, leases::kWidestLimits);
    check(!valid || bytes.size() <= nopaxos::kMaxRequestBody, "a valid request fits a datagram");
  }
  if constexpr (std::same_as<T, nopaxos::Certificate>) {
    const nopaxos::Group group;
    check(!value->proves_saved(group) || value->votes.size() >= group.majority(),
          "a proof needs a majority");
  }
}

// Protobuf has many encodings of one value, so only our own must survive unchanged.
template <class T>
void settles(ByteView bytes) {
  const std::optional value = wire::protobuf::decode<T>(bytes);
  if (!value) return;
  const Bytes ours = wire::protobuf::encode(*value);
  const std::optional again = wire::protobuf::decode<T>(ours);
  check(again && wire::protobuf::encode(*again) == ours, "we can read what we write");
}

constexpr std::array kDecoders{round_trip<nopaxos::Message>,
                               round_trip<nopaxos::ToFrontend>,
                               round_trip<nopaxos::ToClient>,
                               round_trip<nopaxos::Certificate>,
                               round_trip<nopaxos::BatchHeader>,
                               round_trip<nopaxos::Request>,
                               round_trip<nopaxos::Output>,
                               round_trip<leases::Request>,
                               round_trip<leases::Result>,
                               round_trip<leases::Notice>,
                               settles<server::Numbered<server::Order>>,
                               settles<server::Numbered<server::Report>>};

}  // namespace

void run(Input& input) {
  const auto decoder = input.PickValueInArray(kDecoders);
  decoder(input.ConsumeRemainingBytesAsString());
}

}  // namespace tidelock::fuzz
