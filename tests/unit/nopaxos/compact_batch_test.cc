// Batches and their results at cluster version 4.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <random>

#include "leases/operations/requests.h"
#include "nopaxos/normal/results_window.h"
#include "protocol/batch_writer.h"
#include "protocol/parsed_batch.h"
#include "sequencer/open_batches.h"
#include "wire/codec.h"

namespace tidelock::nopaxos {
namespace {

constexpr BatchHeader kHeader{1ms, 100ms};
constexpr WallTime kDate{1'800'000'000'000ms};

Bytes write_of(std::uint64_t client, std::uint64_t number, std::uint64_t acknowledged,
               leases::Operation operation) {
  return wire::encode(
      leases::Request(leases::Write{{client}, {number}, {acknowledged}, std::move(operation)}));
}

Bytes from(std::uint64_t connection, std::uint64_t call, ByteView body) {
  return wire::encode(Request{{{connection, ~connection}, {7}}, {call}, body});
}

Bytes requests_in(ByteView batch) {
  const ParsedBatch parsed(batch);
  EXPECT_TRUE(parsed.is_whole());
  Bytes requests;
  for (const Request& request : parsed.requests()) wire::put(requests, request);
  return requests;
}

struct CompactBatch : testing::Test {
  CompactBatch() { writer.begin(BatchEncoding::kCompact, kHeader, kDate); }

  // One of each form, from two callers.
  ByteView write_sample() {
    for (const Bytes& request :
         {from(1, 0x561, write_of(300, 6, 5, leases::Renew{{{1ULL << 50}, {0x11}}})),
          from(1, 0x661, write_of(290, 9, 2, leases::Release{{{(1ULL << 50) - 3}, {0x22}}})),
          from(2, 0x162, "whole"), from(1, 0x461, "")}) {
      EXPECT_TRUE(writer.add(request));
      sample += request;
    }
    return writer.finish();
  }

  BatchWriter writer;
  Bytes sample;
};

TEST_F(CompactBatch, HasTheseBytes) {
  const ByteView batch = write_sample();
  EXPECT_EQ(
      fmt::format("{:02x}", fmt::join(std::vector<std::uint8_t>(batch.begin(), batch.end()), "")),
      "8000"
      "c0843d64"
      "80a0f1c2b134"
      "20"
      "0100000000000000feffffffffffffff"
      "0e"
      "e10a"
      "d804"
      "06"
      "8080808080808004"
      "1100000000000000"
      "c1"
      "02"
      "13"
      "09"
      "02"
      "05"
      "2200000000000000"
      "00"
      "0200000000000000fdffffffffffffff"
      "00"
      "e202"
      "0577686f6c65"
      "01"
      "03"
      "00");
  EXPECT_EQ(requests_in(batch), sample);
  EXPECT_EQ(ParsedBatch(batch).date(), kDate);
  EXPECT_EQ(ParsedBatch(batch).header().withheld, kHeader.withheld);
  EXPECT_EQ(header_of(batch).clock, kHeader.clock);
}

TEST_F(CompactBatch, GivesBackAnyRequestsInEitherEncoding) {
  std::mt19937_64 random(1);
  const auto number = [&] { return (random() >> random() % 64) - random() % 2; };
  const auto body = [&]() -> Bytes {
    const std::uint64_t nth = number();
    const leases::Handle handle{{number()}, {random()}};
    const leases::Operation operation =
        random() % 2 == 0 ? leases::Operation(leases::Release{handle})
                          : leases::Renew{handle, leases::Millis(random() % 4 / 3)};
    Bytes write = write_of(number(), nth, random() % 2 == 0 ? nth - 1 : number(), operation);
    if (random() % 16 == 0) write[random() % write.size()] = static_cast<char>(random());
    if (random() % 16 == 0) write.resize(random() % (write.size() + 3));
    return random() % 64 == 0 ? Bytes(kMaxRequestBody, '\0') : write;
  };
  for (int round = 0; round < 20'000; ++round) {
    const auto encoding = round % 4 == 0 ? BatchEncoding::kPlain : BatchEncoding::kCompact;
    const BatchHeader header{Duration(number() >> 1), 127ms};
    writer.begin(encoding, header, kDate, round % 8 == 1 ? 256 : kMaxPackedRequests);
    const std::uint64_t callers = 1 + random() % 400;
    Bytes taken;
    for (int refused = 0; refused < 3;) {
      const Bytes text = round % 8 == 3 ? Bytes() : body();
      const Caller caller{{random() % callers, random() % 16 / 15},
                          {round % 2 == 0 ? number() : 1}};
      const Bytes request = wire::encode(Request{caller, {number()}, text});
      const bool is_first = taken.empty();
      writer.add(request) ? void(taken += request) : void(++refused);
      ASSERT_FALSE(is_first && taken.empty());
    }
    const ByteView batch = writer.finish();
    ASSERT_LE(batch.size(), kMaxBatch);
    ASSERT_FALSE(is_tick(batch));
    ASSERT_EQ(encoding_of(batch), encoding);
    ASSERT_EQ(requests_in(batch), taken);
  }
}

TEST_F(CompactBatch, HoldsNoMoreRequestsThanAPlainOneCould) {
  std::size_t count = 0;
  while (writer.add(from(1, count << 8, ""))) ++count;
  EXPECT_EQ(count, compact::kMaxRequests);
  const Bytes full(writer.finish());
  EXPECT_TRUE(ParsedBatch(full).is_whole());
  EXPECT_FALSE(ParsedBatch(full + full.substr(full.size() - 3)).is_whole());
}

TEST_F(CompactBatch, WithNoRequestIsATick) {
  constexpr Duration kLate = Duration::max();
  writer.begin(BatchEncoding::kCompact, {kLate, most_withheld_beside(kLate)}, kDate);
  EXPECT_TRUE(is_tick(writer.finish()));
  writer.begin(BatchEncoding::kCompact, {}, {});
  EXPECT_EQ(ParsedBatch(writer.finish()).date(), std::nullopt);
}

TEST_F(CompactBatch, CannotBeTakenForAPlainOne) {
  wire::Cursor in(write_sample());
  BatchHeader header;
  wire::get(in, header);
  EXPECT_FALSE(in.ok());
}

TEST_F(CompactBatch, ThatIsMalformedHasNoRequests) {
  const Bytes batch(write_sample());
  const Bytes third_caller("\x03\x00\x00", 3);
  const Bytes unknown_form = "\x61" + Bytes(12, '\1');
  for (const Bytes& bad : {batch.substr(0, batch.size() - 1), batch + third_caller,
                           batch + unknown_form, "\x82" + batch.substr(1)}) {
    const ParsedBatch parsed(bad);
    EXPECT_FALSE(parsed.is_whole());
    EXPECT_TRUE(parsed.requests().empty());
  }
}

TEST_F(CompactBatch, ThatIsInDoubtSaysSoAndIsOtherwiseTheSame) {
  const Bytes calm(write_sample());
  writer.mark_in_doubt();
  const Bytes in_doubt(writer.finish());
  EXPECT_FALSE(is_in_doubt(calm));
  EXPECT_TRUE(is_in_doubt(in_doubt));
  EXPECT_EQ(header_of(in_doubt).clock, header_of(calm).clock);
  EXPECT_EQ(ParsedBatch(in_doubt).requests().size(), ParsedBatch(calm).requests().size());
}

// From the leader's execution to the sequencer's relay.
struct ResultsByPlace : CompactBatch, Network {
  void send(Node /*to*/, const Message& message) override { sent.push_back(wire::encode(message)); }
  void multicast(const Message& /*message*/) override {}

  void execute(Slot slot, const std::vector<Output>& outputs) {
    open.open(writer, batch_hash(batch));
    PackedOutputs packed;
    packed.name_by_place(batch_hash(batch), parsed.requests());
    for (const Output& output : outputs) {
      packed.add(output);
      wire::put(emitted, output);
    }
    window.keep(slot, packed);
    window.send(slot, {}, {});
  }
  [[nodiscard]] Output answer(std::size_t index, ByteView body) const {
    const Request& request = parsed.requests()[index];
    return {request.caller.connection, request.call, body};
  }
  Bytes deliver() {
    window.flush({}, {});
    Bytes outputs;
    for (const Bytes& datagram : sent) {
      const auto results = std::get<PlacedResults>(wire::decode<Message>(datagram).value());
      EXPECT_TRUE(wire::decode_each<PlacedPart>(results.parts, [&](const PlacedPart& part) {
        outputs += open.name_outputs(part).value();
      }));
    }
    return outputs;
  }

  const Bytes batch{write_sample()};
  const ParsedBatch parsed{batch};
  OpenBatches open{Slot{}};
  ResultsWindow window{*this, 100};
  Bytes emitted;
  std::vector<Bytes> sent;
};

TEST_F(ResultsByPlace, OfSeveralSlotsShareADatagramAndNameNoCaller) {
  for (Slot slot{1}; slot <= Slot{10}; ++slot) {
    execute(slot, {answer(0, "a"), answer(1, "b"), answer(2, "c"), answer(3, "d")});
  }
  EXPECT_EQ(deliver(), emitted);
  ASSERT_EQ(sent.size(), 1);
  EXPECT_LT(sent.front().size(), 10 * 26);
}

TEST_F(ResultsByPlace, MayBeNoticesMissingRepeatedOrOutOfOrder) {
  execute({1}, {{{9, 9}, {}, "notice"},
                answer(2, "c"),
                answer(0, "a"),
                answer(2, "again"),
                {{9, 9}, parsed.requests()[3].call, "stranger"},
                answer(3, "d")});
  execute({2}, {});
  EXPECT_EQ(deliver(), emitted);
}

TEST_F(ResultsByPlace, FitTheLeastMtu) {
  constexpr std::size_t kRoom =
      1280 - 48 - 51 - 8;  // Less IPv6 and UDP, the seal and the config fingerprint.
  constexpr std::size_t kLargestNumbers = 4 * 7;  // A view, a session and a slot after a loss.
  const Bytes large(kMaxOutputBody, 'x');
  execute({1}, {answer(0, large), answer(1, "b"), answer(2, large), answer(3, large.substr(1090))});
  execute({2}, {answer(0, large)});
  EXPECT_EQ(deliver(), emitted);
  for (const Bytes& datagram : sent) EXPECT_LE(datagram.size() + kLargestNumbers, kRoom);
}

TEST_F(ResultsByPlace, OfAnotherBatchOrPlaceGoToNobody) {
  open.open(writer, batch_hash(batch));
  const PlacedPart part{{1}, batch_hash(batch), 0, 1, "\4\1x"};
  ASSERT_TRUE(open.name_outputs(part));
  EXPECT_FALSE(open.name_outputs({{1}, batch_hash("another"), 0, 1, part.outputs}));
  EXPECT_FALSE(open.name_outputs({{2}, part.batch, 0, 1, part.outputs}));
  EXPECT_FALSE(open.name_outputs({{1}, part.batch, 0, 1, "\5\1x"}));
  EXPECT_FALSE(open.name_outputs({{1}, part.batch, 0, 1, "\4\2x"}));
  EXPECT_EQ(open.close_next(), writer.plain_bytes());
  EXPECT_FALSE(open.name_outputs(part));
}

}  // namespace
}  // namespace tidelock::nopaxos
