#include "bench/history/json_lines.h"

#include <nlohmann/json.hpp>

#include "bench/history/output_file.h"

namespace tidelock::bench {
namespace {

// Writes an object field by field. A run has millions, so no tree is built for each.
class Object {
 public:
  Object(std::string& out, Instant zero) : out_(out), zero_(zero) { out_ += '{'; }
  Object(const Object&) = delete;
  ~Object() { out_.back() = '}'; }

  void add(std::string_view key, const auto& value) {
    fmt::format_to(std::back_inserter(out_), "\"{}\":{},", key, value);
  }
  void add_text(std::string_view key, std::string_view text) {
    add(key, nlohmann::json(text).dump());
  }
  void add_time(std::string_view key, Instant time) { add(key, (time - zero_).count()); }

  void add_list(std::string_view key, std::span<const Operation> members, auto describe) {
    fmt::format_to(std::back_inserter(out_), "\"{}\":[", key);
    for (const Operation& member : members) {
      describe(Object(out_, zero_), member);
      out_ += ',';
    }
    out_.back() = ']';
    out_ += ',';
  }

 private:
  std::string& out_;
  Instant zero_;
};

void describe_name(Object& object, const Operation& it, const Names& names) {
  object.add_text("name", names.text(it.name));
  if (it.waiter != Token{}) object.add("place", it.waiter.value);
  if (it.token != Token{} && !it.saw_the_name()) object.add("token", it.token.value);
  if (it.valid_until != Instant{}) object.add_time("believed_until", it.valid_until);
  if (!it.saw_the_name()) return;
  object.add("holders", it.seen.holders);
  object.add("waiters", it.seen.waiters);
  if (it.seen.holders == 0) return;
  object.add("holder_token", it.token.value);
  object.add("holder_limit", it.seen.limit);
  object.add("holder_value", it.seen.value);
}

}  // namespace

void append_json(std::span<const Operation> request, const Names& names, Instant zero,
                 std::string& out) {
  const Operation& it = request.front();
  Object object(out, zero);
  object.add_text("op", kKindNames.at(static_cast<std::size_t>(it.kind)));
  if (it.client != 0) object.add("client", it.client);
  object.add_time("sent", it.sent);
  if (it.known()) object.add_time("answered", it.answered);
  object.add_text("outcome", kOutcomeNames.at(static_cast<std::size_t>(it.outcome)));
  if (it.acquires() || it.kind == Kind::kRenew) object.add("ttl_ms", it.ttl.count());
  if (it.kind == Kind::kAcquire) object.add("wait_ms", it.wait.count());
  if (it.acquires()) {
    object.add("limit", it.limit);
    object.add("value", it.value);
  }
  if (it.kind != Kind::kAcquireAll) return describe_name(object, it, names);
  object.add_list("members", request, [&](Object&& each, const Operation& member) {
    describe_name(each, member, names);
  });
}

void write_json_lines(const Recording& recording, const Plan& plan, Duration clock_uncertainty,
                      const std::filesystem::path& file) {
  constexpr std::size_t kChunk = 1 << 20;
  const nlohmann::ordered_json header{{"history", 1},
                                      {"workload", plan.workload.name},
                                      {"seed", plan.recipe.seed},
                                      {"clock_uncertainty_ns", clock_uncertainty.count()}};
  OutputFile out(file);
  std::string text = header.dump() + '\n';
  for (const auto section : {Shelf::Section::kNames, Shelf::Section::kGangs}) {
    for (const Shelf shelf : recording.archive.shelves(section)) {
      std::vector records = recording.archive.read<Operation>(shelf);
      if (section == Shelf::Section::kNames) {
        std::erase_if(records, [](const Operation& it) { return it.kind == Kind::kAcquireAll; });
      }
      for (std::span<const Operation> rest = records; !rest.empty();) {
        std::size_t members = 1;
        while (members < rest.size() && rest[members].member > 0) ++members;
        append_json(rest.first(members), plan.names, recording.facts.start, text);
        text += '\n';
        rest = rest.subspan(members);
        if (text.size() >= kChunk) out.write(std::exchange(text, {}));
      }
    }
  }
  out.write(text);
}

}  // namespace tidelock::bench
