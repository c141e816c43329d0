// Everything that travels inside a seal. Whatever decodes must encode to the very same bytes.
#include <array>

#include "fuzz/input.h"
#include "leases/admission/validation.h"
#include "protocol/batch_writer.h"
#include "protocol/client_messages.h"
#include "protocol/messages.h"
#include "protocol/parsed_batch.h"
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
    check(!value->proves_committed(group) || value->votes.size() >= group.majority(),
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

// Whichever encoding a batch has, its requests come back the same from a compact one.
void keeps_its_requests(ByteView bytes) {
  const nopaxos::ParsedBatch batch(bytes);
  nopaxos::BatchWriter writer;
  writer.begin(nopaxos::BatchEncoding::kCompact, batch.header(), {});
  Bytes written;
  for (const nopaxos::Request& request : batch.requests()) {
    const Bytes encoded = wire::encode(request);
    if (request.body.size() <= nopaxos::kMaxRequestBody && writer.add(encoded)) written += encoded;
  }
  const nopaxos::ParsedBatch again(writer.finish());
  Bytes read;
  for (const nopaxos::Request& request : again.requests()) wire::put(read, request);
  check(again.is_whole() && read == written, "a compact batch gives back its requests");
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
                               settles<server::Numbered<server::Report>>,
                               round_trip<nopaxos::PlacedPart>,
                               keeps_its_requests};

}  // namespace

void run(Input& input) {
  const auto decoder = input.PickValueInArray(kDecoders);
  decoder(input.ConsumeRemainingBytesAsString());
}

}  // namespace tidelock::fuzz
