// A saved recording is a line that names the format, a line of JSON, and then each worker's
// operations and offers as they lie in memory.
#include "bench/history/recording.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <set>

#include "bench/history/output_file.h"

namespace tidelock::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recipe, workload, seed, rate_factor, tag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Share, index, among)

namespace {

using nlohmann::json;
using Path = std::filesystem::path;

std::string format_line() { return fmt::format("tidelock recording 1.{}", sizeof(Operation)); }

template <class Record>
ByteView bytes_of(std::span<const Record> records) {
  return {reinterpret_cast<const char*>(records.data()), records.size_bytes()};
}

void shift(std::initializer_list<Instant*> times, Duration by) {
  for (Instant* time : times) {
    if (*time != kNever && *time != Instant{}) *time += by;
  }
}
void shift(Operation& it, Duration by) {
  shift({&it.began, &it.sent, &it.answered, &it.believed_until}, by);
}
void shift(Offer& it, Duration by) { shift({&it.due, &it.began, &it.completed}, by); }

class Merger {
 public:
  void add(const Path& file) {
    in_ = std::ifstream(file);
    if (!in_) throw Error("{}", net::last_error());
    room_ = std::filesystem::file_size(file);
    std::string line;
    if (!std::getline(in_, line) || line != format_line() || !std::getline(in_, line)) {
      throw Error("it is not from `tidelock bench --save` of this version");
    }
    const json header = json::parse(line);
    const Duration by = join(header);
    for (const json& worker : header.at("workers")) {
      merged_.facts.worker_cpu.emplace_back(worker.at("cpu").get<std::int64_t>());
      merged_.history.push_back(read<Operation>(worker.at("operations"), by));
      merged_.offers.push_back(read<Offer>(worker.at("offers"), by));
    }
  }

  Recording finish() {
    if (shares_.size() != merged_.facts.machine.among) {
      throw Error("the run had {} load machines, but there are files from only {}",
                  merged_.facts.machine.among, shares_.size());
    }
    merged_.facts.machine = {};
    return std::move(merged_);
  }

 private:
  // Returns what to add to the file's times. All the machines started at one moment.
  Duration join(const json& header) {
    Recording::Facts& facts = merged_.facts;
    const Instant start(Duration(header.at("start").get<std::int64_t>()));
    const Share machine = header.at("machine");
    if (shares_.empty())
      facts = {.recipe = header.at("recipe"), .machine = machine, .start = start};
    if (facts.recipe != header.at("recipe").get<Recipe>() || facts.machine.among != machine.among) {
      throw Error("it is of another run: the workload, seed, rate factor or start differs");
    }
    if (!shares_.insert(machine.index).second) throw Error("an earlier file has the same share");
    facts.ended =
        std::max(facts.ended, facts.start + Duration(header.at("ran").get<std::int64_t>()));
    facts.datagrams += header.at("datagrams").get<std::uint64_t>();
    return facts.start - start;
  }

  template <class Record>
  std::span<const Record> read(std::size_t count, Duration by) {
    const auto records =
        std::make_shared<std::vector<Record>>(std::min(count, room_ / sizeof(Record)));
    in_.read(reinterpret_cast<char*>(records->data()), std::ssize(*records) * sizeof(Record));
    if (!in_ || records->size() < count) throw Error("it is cut short");
    for (Record& record : *records) shift(record, by);
    merged_.memory.push_back(records);
    return *records;
  }

  Recording merged_;
  std::set<std::uint32_t> shares_;
  std::ifstream in_;
  std::size_t room_ = 0;  // The size of that file.
};

}  // namespace

void save(const Recording& recording, const Path& file) {
  const Recording::Facts& facts = recording.facts;
  json header{{"recipe", facts.recipe},
              {"machine", facts.machine},
              {"start", facts.start.time_since_epoch().count()},
              {"ran", (facts.ended - facts.start).count()},
              {"datagrams", facts.datagrams}};
  for (std::size_t i = 0; i < recording.history.size(); ++i) {
    header["workers"].push_back({{"cpu", facts.worker_cpu[i].count()},
                                 {"operations", recording.history[i].size()},
                                 {"offers", recording.offers[i].size()}});
  }
  OutputFile out(file);
  out.write(fmt::format("{}\n{}\n", format_line(), header.dump()));
  for (std::size_t i = 0; i < recording.history.size(); ++i) {
    out.write(bytes_of(recording.history[i]));
    out.write(bytes_of(recording.offers[i]));
  }
}

Recording merge(std::span<const Path> files) {
  Merger merger;
  for (const Path& file : files) {
    try {
      merger.add(file);
    } catch (const std::exception& error) {
      throw Error("cannot merge {}: {}", file.string(), error.what());
    }
  }
  return merger.finish();
}

}  // namespace tidelock::bench
