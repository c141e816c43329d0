// A saved recording is a line that names the format, a line of JSON, and then the shelves.
#include "bench/history/recording.h"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include <algorithm>
#include <set>

#include "bench/history/output_file.h"

namespace tidelock::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recipe, workload, seed, rate_factor, tag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, datagrams, datagrams_by_window, beliefs_lapsed,
                                   preloads_seen_held, preloads_missing)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Share, index, among)

namespace {

using nlohmann::json;
using Path = std::filesystem::path;

constexpr std::string_view kFormatLine = "tidelock recording 3";

class Merger {
 public:
  void add(const Path& file) {
    std::ifstream in(file);
    if (!in) throw Error("{}", net::last_error());
    std::string line;
    if (!std::getline(in, line) || line != kFormatLine || !std::getline(in, line)) {
      throw Error("it is not from `tidelock bench --save` of this version");
    }
    const json header = json::parse(line);
    const Duration clock_shift = join(header);
    const std::uint64_t begin = in.tellg();
    const std::uint64_t end = begin + header.at("bytes").get<std::uint64_t>();
    if (std::filesystem::file_size(file) < end) throw Error("it is cut short");
    net::Descriptor shelves(::open(file.c_str(), O_RDONLY | O_CLOEXEC), "open it");
    merged_.archive.add(std::make_shared<Shelves>(std::move(shelves), begin, end), clock_shift);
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
    facts.counts += header.at("counts").get<Counts>();
    for (const std::int64_t cpu : header.at("worker_cpu")) facts.worker_cpu.emplace_back(cpu);
    return facts.start - start;
  }

  Recording merged_;
  std::set<std::uint32_t> shares_;
};

}  // namespace

void Counts::operator+=(const Counts& more) {
  datagrams += more.datagrams;
  datagrams_by_window.resize(more.datagrams_by_window.size());
  std::ranges::transform(datagrams_by_window, more.datagrams_by_window, datagrams_by_window.begin(),
                         std::plus());
  beliefs_lapsed += more.beliefs_lapsed;
  preloads_seen_held += more.preloads_seen_held;
  preloads_missing += more.preloads_missing;
}

void save(const Recording& recording, const Path& file) {
  const Recording::Facts& facts = recording.facts;
  json header{{"recipe", facts.recipe},
              {"machine", facts.machine},
              {"start", facts.start.time_since_epoch().count()},
              {"ran", (facts.ended - facts.start).count()},
              {"counts", facts.counts},
              {"bytes", recording.archive.first_machine().size()}};
  for (const Duration cpu : facts.worker_cpu) header["worker_cpu"].push_back(cpu.count());
  OutputFile out(file);
  out.write(fmt::format("{}\n{}\n", kFormatLine, header.dump()));
  recording.archive.first_machine().copy_to(out);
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
