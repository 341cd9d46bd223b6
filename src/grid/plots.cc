#include "grid/plots.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"

namespace zenith {
namespace {

// The area of the data, in a viewBox of 440 by 180.
constexpr double kLeft = 46;
constexpr double kWidth = 380;
constexpr double kBottom = 156;
constexpr double kHeight = 140;

// Returns the lowest number from `value` on whose half is a round integer.
double RoundAxisLimit(double value) {
  const double power = std::pow(10, std::floor(std::log10(std::max(value, 1.0))));
  for (const double factor : {2, 4, 6, 8}) {
    if (value <= factor * power) return factor * power;
  }
  return 10 * power;
}

std::string RenderLabel(double x, double y, std::string_view anchor, std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}">{}</text>)", x, y, anchor,
                     EscapeHtml(text));
}

std::string RenderFigure(std::string_view title, double limit, std::string_view content) {
  std::string axis;
  for (const double fraction : {0.0, 0.5, 1.0}) {
    const double y = kBottom - fraction * kHeight;
    axis += fmt::format(R"(<path class="grid" d="M{} {}h{}"/>)", kLeft, y, kWidth) +
            RenderLabel(kLeft - 6, y + 4, "end", FormatCompactNumber(fraction * limit));
  }
  return fmt::format(R"(<figure><figcaption>{0}</figcaption><svg viewBox="0 0 440 180" role="img" )"
                     R"(aria-label="{0}">{1}{2}</svg></figure>)",
                     EscapeHtml(title), axis, content);
}

double GetMaxValue(const auto& items) {
  double max_value = 0;
  for (const auto& item : items) max_value = std::max(max_value, item.value);
  return max_value;
}

// Returns text such as "01-07 20:00".
std::string FormatShortTime(int64_t unix_seconds) {
  return absl::StrReplaceAll(FormatUnixTime(unix_seconds).substr(5, 11), {{"T", " "}});
}

}  // namespace

std::string EscapeHtml(std::string_view bytes) {
  const std::string quoted = Quote(bytes);
  const std::string printable = quoted.substr(1, quoted.size() - 2);
  return absl::StrReplaceAll(printable, {{R"(\\)", R"(\)"},
                                         {R"(\")", "&quot;"},
                                         {"&", "&amp;"},
                                         {"<", "&lt;"},
                                         {">", "&gt;"},
                                         {"'", "&#39;"}});
}

std::string FormatCompactNumber(double number) {
  for (const auto& [unit, suffix] : {std::pair(1e12, 'T'), {1e9, 'G'}, {1e6, 'M'}, {1e3, 'k'}}) {
    if (number >= unit) return fmt::format("{:g}{}", std::round(10 * number / unit) / 10, suffix);
  }
  return fmt::format("{:g}", number);
}

std::string RenderBarPlot(std::string_view title, std::span<const PlotBar> bars) {
  const double limit = RoundAxisLimit(GetMaxValue(bars));
  const double step = kWidth / static_cast<double>(std::max<size_t>(bars.size(), 1));
  const double width = std::min(0.7 * step, 48.0);
  std::string content;
  double center = kLeft + step / 2;
  for (const PlotBar& bar : bars) {
    const double height = kHeight * bar.value / limit;
    content += fmt::format(R"(<rect x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}"/>)",
                           center - width / 2, kBottom - height, width, height) +
               RenderLabel(center, kBottom + 16, "middle", bar.label);
    if (bar.value > 0)
      content +=
          RenderLabel(center, kBottom - height - 4, "middle", FormatCompactNumber(bar.value));
    center += step;
  }
  return RenderFigure(title, limit, content);
}

std::string RenderSmallBarPlot(std::span<const PlotBar> bars) {
  constexpr double kSmallHeight = 16;
  const double limit = std::max(1.0, GetMaxValue(bars));
  std::string path;
  for (size_t index = 0; index < bars.size(); ++index) {
    if (bars[index].value <= 0) continue;
    const double height = std::max(1.0, kSmallHeight * bars[index].value / limit);
    path += fmt::format("M{} {}v-{:.0f}h5V{}z", 6 * index, kSmallHeight, height, kSmallHeight);
  }
  return fmt::format(R"(<svg width="{}" height="{}" aria-hidden="true"><path d="{}"/></svg>)",
                     6 * bars.size(), kSmallHeight, path);
}

std::string RenderTimePlot(std::string_view title, std::span<const PlotPoint> points) {
  constexpr int64_t kMinSpanSeconds = 600;
  const double limit = RoundAxisLimit(GetMaxValue(points));
  const int64_t end = points.back().unix_seconds;
  const int64_t span = std::max(kMinSpanSeconds, end - points.front().unix_seconds);
  std::string coordinates;
  double y = kBottom;
  for (const PlotPoint& point : points) {
    const double age = static_cast<double>(end - point.unix_seconds) / static_cast<double>(span);
    y = kBottom - kHeight * point.value / limit;
    coordinates += fmt::format("{:.1f},{:.1f} ", kLeft + kWidth * (1 - age), y);
  }
  return RenderFigure(
      title, limit,
      fmt::format(R"(<polyline points="{}"/><circle cx="{}" cy="{:.1f}" r="3"/>)", coordinates,
                  kLeft + kWidth, y) +
          RenderLabel(kLeft, kBottom + 16, "start", FormatShortTime(end - span)) +
          RenderLabel(kLeft + kWidth, kBottom + 16, "end", FormatShortTime(end) + " UTC"));
}

}  // namespace zenith
