// Text and plots for the origin's page, as HTML with inline SVG.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace zenith {

// Returns any bytes as the text of an element or a quoted attribute. Unprintable ones become \xNN.
std::string EscapeHtml(std::string_view bytes);

// Returns text such as "950", "12.3k" or "4M".
std::string FormatCompactNumber(double number);

struct PlotBar {
  std::string label;
  double value = 0;
};
std::string RenderBarPlot(std::string_view title, std::span<const PlotBar> bars);
// The same without text, for a cell of a table.
std::string RenderSmallBarPlot(std::span<const PlotBar> bars);

struct PlotPoint {
  int64_t unix_seconds = 0;
  double value = 0;
};
// `points` ascend in time, and are not empty.
std::string RenderTimePlot(std::string_view title, std::span<const PlotPoint> points);

}  // namespace zenith
