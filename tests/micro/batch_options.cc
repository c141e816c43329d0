// Compares encodings of a batch on the log that a real cluster wrote. Each one only counts bytes.
// See journal/cluster-version-4.md.
//
//   batch_options REPLICA_FOLDER
#include <fmt/core.h>
#include <lz4.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <sstream>

#include "protocol/parse_batch.h"
#include "storage/file_header.h"
#include "storage/frame.h"

using namespace tidelock;
using namespace nopaxos;
using U = std::uint64_t;

int size_of(U v) { return (std::bit_width(v | 1) + 6) / 7; }
U fold(U step) { return step << 1 ^ static_cast<U>(static_cast<std::int64_t>(step) >> 63); }

struct Options {
  const char* name;
  bool callers = false, calls = false, fields = false, tokens = false, clients = false,
       names = false, credentials = false;
  U token_step = 1;  // As if tokens had lanes in their low bits.
  int room = 1303, most = 64;
};

struct Counter {
  Options o;
  std::vector<std::pair<Caller, U>> callers;
  U token = 0, client = 0, credential = 0;
  ByteView name;
  std::array<U, 4> parts{};

  int add(const Request& r) {
    int who = 0, call = size_of(r.call.value), body = size_of(r.body.size()) + r.body.size();
    auto found = std::ranges::find(callers, r.caller, &std::pair<Caller, U>::first);
    if (o.callers && found != callers.end()) {
      if (o.calls) call = size_of(fold((r.call.value >> 8) - (found->second >> 8)));
      found->second = r.call.value;
    } else {
      who = 16 + size_of(r.caller.credential.value);
      if (o.credentials &&
          std::exchange(credential, r.caller.credential.value) == r.caller.credential.value)
        who = 16;
      callers.emplace_back(r.caller, r.call.value);
    }
    who += o.callers;
    wire::Cursor in(r.body);
    const U tag = in.varint(), c = in.varint(), n = in.varint(), a = in.varint();
    if (o.fields && in.ok() && (tag == 0 || tag == 9)) {
      const U op = tag == 0 ? in.varint() : 99;
      body =
          1 + (o.clients ? size_of(fold(c - std::exchange(client, c))) : size_of(c)) + size_of(n);
      if (n != a + 1) body += size_of(fold(n - a));
      if (op == 0 || op == 3 || op == 4) {
        const U t = in.varint();
        body += o.tokens ? size_of(fold((t - std::exchange(token, t)) * o.token_step)) : size_of(t);
        in.fixed();
        body += 8 + (in.rest() == ByteView("\0", 1) ? 0 : in.rest().size());
      } else if (op == 1 && o.names) {
        body += size_of(in.rest().size()) + in.rest().size();
        const ByteView text = in.take(in.varint());
        body -= std::ranges::mismatch(text, name).in1 - text.begin() - 1;
        name = text;
      } else {
        body += size_of(in.rest().size()) + in.rest().size() + (op != 1 && op != 99);
      }
    }
    parts[0] += who, parts[1] += call, parts[2] += body;
    return who + call + body;
  }
};

int main(int, char** words) {
  std::map<U, Bytes> batches;
  for (const auto& file : std::filesystem::directory_iterator(words[1])) {
    if (!file.path().filename().string().starts_with("journal-")) continue;
    std::stringstream text;
    text << std::ifstream(file.path()).rdbuf();
    const Bytes bytes = text.str();
    const auto header =
        storage::decode_header(ByteView(bytes).substr(0, storage::kHeaderBytes), "");
    if (!header) continue;
    const auto segment = std::get<storage::SegmentHeader>(header->contents);
    auto link = segment.previous;
    for (std::size_t at = storage::kHeaderBytes;
         (at = bytes.find(wire::encode(segment.salt), at)) != Bytes::npos;) {
      const auto frame = storage::get_frame(ByteView(bytes).substr(at), segment.salt, link);
      if (!frame) {
        ++at;
        continue;
      }
      link = frame->link, at += frame->size;
      for (const auto& logged : frame->entries)
        if (const auto* stamped = std::get_if<Stamped>(&logged.entry))
          batches[logged.prefix.mark.slot.value] = stamped->batch;
    }
  }
  WallTime end;
  for (const auto& [slot, batch] : batches)
    if (batch.size() > 1000) end = *parse_batch(batch, [](auto&) {})->date;
  std::vector<Request> all;
  std::map<int, std::pair<U, U>> kinds;
  U lz4 = 0, slots = 0;
  for (const auto& [slot, batch] : batches) {
    const auto date = parse_batch(batch, [](auto&) {})->date;
    if (!date || *date < end - 8s || *date > end - 2s) continue;
    char out[2000];
    lz4 += LZ4_compress_default(batch.data(), out, batch.size(), sizeof out), ++slots;
    parse_batch(batch, [&](const Request& r) {
      all.push_back(r);
      wire::Cursor in(r.body);
      const int tag = in.varint();
      in.varint(), in.varint(), in.varint();
      auto& kind = kinds[tag == 0 ? 100 + in.varint() : tag];
      ++kind.first, kind.second += r.body.size();
    });
  }
  const double n = all.size();
  for (auto [kind, each] : kinds)
    fmt::print("kind {}: {:.1f}%, {:.1f} bytes\n", kind, 100 * each.first / n,
               1.0 * each.second / each.first);
  fmt::print("{} requests, {} slots; LZ4 of each batch {:.1f}\n", n, slots, lz4 / n);
  for (int i = 0; i < 14; ++i) {
    const Request& r = all[all.size() / 2 + i];
    fmt::print("{:04x} {:x} {:8x} ", r.caller.connection.low & 0xffff, r.caller.credential.value,
               r.call.value);
    for (unsigned char c : r.body.substr(0, 60)) fmt::print("{:02x}", c);
    fmt::print("\n");
  }
  for (const Options& o : std::vector<Options>{{"plain"},
                                               {"+callers", 1},
                                               {"+calls", 1, 1},
                                               {"+fields", 1, 1, 1},
                                               {"+tokens", 1, 1, 1, 1},
                                               {"+clients", 1, 1, 1, 1, 1},
                                               {"+names", 1, 1, 1, 1, 1, 1},
                                               {"credentials", 1, 1, 1, 1, 1, 0, 1},
                                               {"lanes 16", 1, 1, 1, 1, 1, 0, 0, 16},
                                               {"lanes 256", 1, 1, 1, 1, 1, 0, 0, 256},
                                               {"room 1100", 1, 1, 1, 1, 1, 0, 0, 1, 1100},
                                               {"most 255", 1, 1, 1, 1, 1, 0, 0, 1, 1303, 255}}) {
    Counter counter{o};
    U total = 0, made = 1;
    int used = 0, count = 0;
    for (const Request& r : all) {
      const auto before = counter.parts;
      int size = counter.add(r);
      if (used + size > o.room || count == o.most) {
        counter = {o}, counter.parts = before, used = count = 0, ++made;
        size = counter.add(r);
      }
      used += size, total += size, ++count;
    }
    fmt::print("{:12} {:5.1f} bytes: caller {:4.1f}, call {:3.1f}, body {:4.1f}; {:.1f} a slot\n",
               o.name, total / n, counter.parts[0] / n, counter.parts[1] / n, counter.parts[2] / n,
               n / made);
  }
}
