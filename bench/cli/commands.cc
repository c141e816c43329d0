#include "bench/cli/commands.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "bench/history/json_lines.h"
#include "bench/history/output_file.h"
#include "bench/merge/merger.h"
#include "bench/merge/share.h"
#include "bench/report/report.h"
#include "bench/report/timeline_svg.h"
#include "bench/run/run.h"
#include "cli/bench_commands.h"
#include "cli/output.h"
#include "net/clock.h"
#include "net/entropy.h"

namespace tidelock::cli {
namespace {

// Text for people. With --json it goes to standard error, so that each line of output is an object.
template <class... Args>
void tell(const Options& options, fmt::format_string<Args...> format, Args&&... args) {
  const std::string text = fmt::format(format, std::forward<Args>(args)...);
  options.json ? write_warning(text) : write_output(text);
}

namespace fs = std::filesystem;

// What both commands make of a report.
struct Outputs {
  fs::path history;
  fs::path timeline;

  void declare(CLI::App& app) {
    app.add_option("--history", history, "Write what each client sent and got, as JSON lines")
        ->type_name("FILE");
    app.add_option("--timeline", timeline, "Write throughput, latency and faults for each 100 ms")
        ->type_name("FILE.svg|FILE.csv");
  }

  // A path that will not do should be refused before a long run, not after it.
  void try_paths() const {
    if (!timeline.empty() && timeline.extension() != ".svg" && timeline.extension() != ".csv") {
      throw Error("--timeline must name a file that ends in .svg or .csv");
    }
    for (const fs::path& file : {history, timeline}) {
      if (!file.empty()) bench::OutputFile{file};
    }
  }

  [[nodiscard]] Exit deliver(const bench::Report& report, const Options& options) const {
    tell(options, "{}", report.summary());
    if (!timeline.empty()) {
      const std::string csv = report.timeline_csv();
      const bool picture = timeline.extension() == ".svg";
      bench::OutputFile(timeline).write(
          picture ? bench::timeline_svg(csv, report.plan.workload.name) : csv);
    }
    if (!history.empty())
      write_json_lines(report.recording, report.plan, report.clocks.uncertainty, history);
    if (options.json) say("{}\n", report.json());
    return report.failures().empty() ? Exit::kDone : Exit::kRefused;
  }
};

Duration unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

std::string read_text(const fs::path& file) {
  const std::ifstream stream(file);
  if (!stream) throw Error("cannot read {}: {}", file.string(), net::last_error());
  std::ostringstream text;
  text << stream.rdbuf();
  return text.str();
}

// What both commands make a plan of.
struct Inputs {
  fs::path file;
  std::optional<std::uint64_t> seed;
  double rate_factor = 1;
  std::optional<double> start_at;

  // Returns the option for the start.
  CLI::Option* declare(CLI::App& app) {
    app.add_option("file", file, "The workload; see bench/workloads/README.md")->required();
    app.add_option("--seed", seed, "Repeat the run that printed this seed");
    app.add_option("--rate-factor", rate_factor, "Scale all rates")->check(CLI::Range(1e-6, 1e3));
    return app.add_option("--start-at", start_at, "When the measured time begins")
        ->type_name("UNIX_SECONDS")
        ->check(CLI::Range(0.0, 9e9));
  }

  [[nodiscard]] bench::Plan plan(const Options& options, bool existing_cluster) const {
    const std::string tag = fmt::format("{:06x}/", net::system_entropy() % (1 << 24));
    bench::Plan plan({.workload = read_text(file),
                      .seed = seed.value_or(net::system_entropy() >> 16),
                      .rate_factor = rate_factor,
                      .tag = existing_cluster ? tag : ""},
                     file);
    tell(options, "workload    {}, seed {}\n", plan.workload.name, plan.recipe.seed);
    if (existing_cluster) {
      tell(options,
           "cluster     not the bench's own: [cluster], [[zones]], [network], [junk], [flood], "
           "[[watchers]] and "
           "faults of "
           "servers are left to you\n");
    }
    return plan;
  }

  [[nodiscard]] std::optional<Instant> start() const {
    if (!start_at) return std::nullopt;
    return net::now() + (bench::from_seconds(*start_at) - unix_time());
  }
};

void declare_workers(CLI::App& app, std::optional<std::uint32_t>& workers) {
  app.add_option("--workers", workers, "Load processes; more if the sockets need them")
      ->check(CLI::Range(1, 256));
}

struct Bench {
  fs::path servers_program;
  Inputs inputs;
  std::optional<std::uint32_t> workers;
  Outputs outputs;
  fs::path folder;
  const CLI::Option* config = nullptr;

  void declare(CLI::App& app) {
    auto* existing = app.get_option("--config")->envname("")->default_str("");
    config = existing->description("Drive this existing cluster instead of starting one");
    inputs.declare(app)->needs(existing);
    declare_workers(app, workers);
    outputs.declare(app);
    app.add_option("--folder", folder, "Keep the cluster's data and logs here")
        ->type_name("FOLDER")
        ->excludes(existing);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const bool existing = config->count() > 0;
    outputs.try_paths();
    bench::Plan plan = inputs.plan(options, existing);
    plan.workers = workers;
    const bench::Run run =
        existing ? run_on_existing_cluster(plan, options.load_config(), inputs.start())
                 : host(plan);
    tell(options, "setup       {:.1f} s\n", bench::in_seconds(run.setup));
    return outputs.deliver(bench::Report(plan, run.recording, {}, run.servers), options);
  }

  [[nodiscard]] bench::Run host(const bench::Plan& plan) const {
    if (!folder.empty()) return run_on_own_cluster(plan, fs::absolute(folder), servers_program);
    const auto remove = [](const fs::path* path) { fs::remove_all(*path); };
    const fs::path scratch =
        bench::scratch_folder() / fmt::format("tidelock-bench-{:x}", net::system_entropy());
    const std::unique_ptr<const fs::path, decltype(remove)> remover(&scratch, remove);
    return run_on_own_cluster(plan, scratch, servers_program);
  }
};

struct BenchMerge {
  Inputs inputs;
  std::string listen;
  std::uint32_t machines = 0;
  Outputs outputs;

  void declare(CLI::App& app) {
    inputs.declare(app);
    app.add_option("--listen", listen, "Where the load machines connect, by TCP")
        ->type_name("HOST:PORT")
        ->required();
    app.add_option("--machines", machines, "How many will run `tidelock bench-share`")
        ->check(CLI::Range(1, 1000))
        ->required();
    outputs.declare(app);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    outputs.try_paths();
    const bench::Plan plan = inputs.plan(options, true);
    const auto announce = [&](Instant start) {
      tell(options, "start       the measured time begins at {:.3f}\n",
           bench::in_seconds(unix_time() + (start - net::now())));
    };
    const bench::Merged merged =
        merge_shares(plan, {net::Address::resolve(listen), machines, inputs.start(), announce});
    for (const bench::MachineClock& clock : merged.clocks) {
      tell(options, "clock       {} gained {:.3f} ms, and was measured to within {:.3f} ms\n",
           clock.machine, bench::in_seconds(clock.drift) * 1e3,
           bench::in_seconds(clock.error) * 1e3);
    }
    return outputs.deliver(bench::Report(plan, merged.recording, {merged.clock_uncertainty}),
                           options);
  }
};

struct BenchShare {
  std::string merger;
  std::optional<std::uint32_t> workers;

  void declare(CLI::App& app) {
    app.add_option("merger", merger, "Where `tidelock bench-merge` listens")
        ->type_name("HOST:PORT")
        ->required();
    declare_workers(app, workers);
  }

  [[nodiscard]] Exit run(const Options& options) const {
    bench::run_share(net::Address::resolve(merger), options.load_config(), workers);
    say("{}\n", options.json ? R"({"sent":true})" : "sent the records to the merger");
    return Exit::kDone;
  }
};

struct BenchDraw {
  fs::path file;
  std::string title;

  void declare(CLI::App& app) {
    app.add_option("file", file, "What --timeline wrote as CSV, or some of its rows")->required();
    app.add_option("--title", title, "Instead of the file's name");
  }

  [[nodiscard]] Exit run(const Options& options) const {
    const std::string svg =
        bench::timeline_svg(read_text(file), title.empty() ? file.stem().string() : title);
    options.json ? print(options, Json{{"svg", svg}}) : say("{}", svg);
    return Exit::kDone;
  }
};

}  // namespace

void add_bench(Commands& commands, const fs::path& servers_program) {
  commands.add(kBench.name, kBench.summary, std::make_shared<Bench>(Bench{servers_program}));
  commands.add<BenchMerge>(kBenchMerge.name, kBenchMerge.summary);
  commands.add<BenchShare>(kBenchShare.name, kBenchShare.summary);
  commands.add<BenchDraw>(kBenchDraw.name, kBenchDraw.summary);
}

}  // namespace tidelock::cli
