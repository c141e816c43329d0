// Draws throughput above latency, over the measured time, with the faults shaded in both.
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>

#include "bench/report/report.h"

namespace tidelock::bench {
namespace {

constexpr double kLeft = 70;
constexpr double kRight = 880;
constexpr double kPanelHeight = 170;
constexpr double kThroughputBase = 250;
constexpr double kLatencyBase = 470;
constexpr std::string_view kGrey = "#8a8f98";
constexpr std::string_view kBlue = "#1f6fb5";
constexpr std::string_view kOrange = "#d9730d";
constexpr std::string_view kRed = "#c62828";

// The 1, 2 or 5 times a power of ten that divides `span` into at most `parts`.
double round_step(double span, double parts) {
  const double power = std::pow(10, std::floor(std::log10(span / parts)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power * parts >= span) return factor * power;
  }
  return 10 * power;
}

double per_second(std::uint64_t count) {
  return static_cast<double>(count) / in_seconds(Window::kLength);
}

// Decades above 100 us.
double decades(Duration latency) { return std::log10(std::max(in_seconds(latency) / 1e-4, 1.0)); }

class Picture {
 public:
  explicit Picture(const Report& report) : report_(report) {}

  std::string draw() {
    text(kLeft, 22,
         fmt::format("{}, seed {}", report_.plan.workload.name, report_.plan.recipe.seed), "black",
         "start");
    faults();
    throughput();
    latency();
    time_axis();
    return R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 505" )"
           R"(font-family="sans-serif" font-size="12">)"
           R"(<rect width="900" height="505" fill="white"/>)" +
           body_ + "</svg>\n";
  }

 private:
  [[nodiscard]] double x_of(Duration time) const {
    return std::lerp(kLeft, kRight,
                     std::min(in_seconds(time) / in_seconds(report_.plan.workload.length), 1.0));
  }

  void text(double x, double y, std::string_view words, std::string_view colour,
            std::string_view anchor) {
    body_ += fmt::format(
        "<text x='{:.1f}' y='{:.1f}' fill='{}' text-anchor='{}'>{}</text>\n", x, y, colour, anchor,
        absl::StrReplaceAll({words.data(), words.size()}, {{"&", "&amp;"}, {"<", "&lt;"}}));
  }

  void grid_line(double y, std::string_view label) {
    body_ += fmt::format("<path d='M{} {:.1f}H{}' stroke='#ddd'/>\n", kLeft, y, kRight);
    text(kLeft - 6, y + 4, label, "#555", "end");
  }

  // A window for which `y_of` gives nothing is left out.
  void curve(std::string_view colour,
             const std::function<std::optional<double>(const Window&)>& y_of) {
    body_ += fmt::format("<polyline fill='none' stroke='{}' stroke-width='1.5' points='", colour);
    Duration middle = Window::kLength / 2;
    for (const Window& window : report_.load.timeline) {
      if (const auto y = y_of(window)) body_ += fmt::format("{:.1f},{:.1f} ", x_of(middle), *y);
      middle += Window::kLength;
    }
    body_ += "'/>\n";
  }

  void heading(double base, std::string_view title, std::string_view first, std::string_view colour,
               std::string_view second) {
    text(kLeft, base - kPanelHeight - 10, title, "black", "start");
    text(kRight - 70, base - kPanelHeight - 10, first, colour, "end");
    text(kRight, base - kPanelHeight - 10, second, kBlue, "end");
  }

  void throughput() {
    double most = 10;
    for (const Window& window : report_.load.timeline) {
      most = std::max({most, per_second(window.latency.count), per_second(window.completions)});
    }
    const double step = round_step(most, 5);
    const int steps = static_cast<int>(std::ceil(most / step));
    const auto y_of = [&](double rate) {
      return kThroughputBase - kPanelHeight * rate / step / steps;
    };
    for (int i = 0; i <= steps; ++i) grid_line(y_of(i * step), fmt::format("{:.0f}", i * step));
    heading(kThroughputBase, "operations a second", "offered", kGrey, "completed");
    curve(kGrey, [&](const Window& window) { return y_of(per_second(window.latency.count)); });
    curve(kBlue, [&](const Window& window) { return y_of(per_second(window.completions)); });
  }

  void latency() {
    int top = 2;
    for (const Window& window : report_.load.timeline) {
      top = std::max(top, static_cast<int>(std::ceil(decades(window.latency.p99))));
    }
    const auto y_of = [&](double height) { return kLatencyBase - kPanelHeight * height / top; };
    for (int i = 0; i <= top; ++i) grid_line(y_of(i), fmt::format("{:g} ms", std::pow(10, i - 1)));
    heading(kLatencyBase, "latency, by when the operation was due", "p99", kOrange, "p50");
    for (const auto& [colour, quantile] :
         {std::pair{kOrange, &Quantiles::p99}, {kBlue, &Quantiles::p50}}) {
      curve(colour, [&, quantile = quantile](const Window& window) {
        const double y = y_of(decades(window.latency.*quantile));
        return window.latency.count > 0 ? std::optional(y) : std::nullopt;
      });
    }
  }

  void faults() {
    for (int row = 0; const Strike& strike : report_.strikes) {
      const double from = x_of(strike.at);
      const double to = x_of(strike.undone.value_or(report_.plan.workload.length));
      for (const double base : {kThroughputBase, kLatencyBase}) {
        body_ += fmt::format(
            "<path d='M{0:.1f} {1}v-{2}H{3:.1f}v{2}z' fill='{4}' opacity='0.08'/>"
            "<path d='M{0:.1f} {1}v-{2}' stroke='{4}' stroke-dasharray='3 3'/>\n",
            from, base, kPanelHeight, to, kRed);
      }
      text(from, row++ % 2 == 0 ? 54 : 40, strike.label, kRed, "middle");
    }
  }

  void time_axis() {
    const Duration length = report_.plan.workload.length;
    const Duration step = from_seconds(round_step(in_seconds(length), 12));
    for (Duration time{}; time <= length; time += step) {
      text(x_of(time), kLatencyBase + 18, fmt::format("{:g} s", in_seconds(time)), "#555",
           "middle");
    }
  }

  const Report& report_;
  std::string body_;
};

}  // namespace

std::string Report::timeline_svg() const { return Picture(*this).draw(); }

}  // namespace tidelock::bench
