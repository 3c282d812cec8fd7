#include "control/monitor/job_charts.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "control/monitor/status_page.h"

namespace seamgrid {
namespace {

/// Okabe and Ito's, which readers who are colour-blind can tell apart.
constexpr std::array kColours{"#0072b2", "#e69f00", "#009e73", "#d55e00",
                              "#cc79a7", "#56b4e9", "#b5a800", "#888"};
constexpr double kLeft = 60;
constexpr double kRight = 500;
constexpr double kTop = 12;
constexpr double kBottom = 252;

struct Dot {
  double x = 0;
  double errors = 0;
  double shots = 0;  ///< That were kept.

  double rate() const { return errors / shots; }
  /// Two standard errors, as a factor. It is for the eye: `job show` has the interval.
  double spread() const { return std::exp(2 * std::sqrt(std::max(0.0, 1 - rate()) / errors)); }
};
using Curve = std::pair<std::string, std::vector<Dot>>;

/// In the order of the workload, each by `x`.
std::vector<Curve> curves_with_errors(const nlohmann::ordered_json& points) {
  std::vector<Curve> curves;
  std::map<std::string, size_t> index_of;
  for (const auto& point : points) {
    const Dot dot{point.at("x"), point.at("errors"),
                  point.at("shots").get<double>() - point.value("discards", 0.0)};
    if (dot.errors == 0 || dot.errors > dot.shots) continue;
    const auto [index, is_new] = index_of.try_emplace(point.at("curve"), curves.size());
    if (is_new) curves.emplace_back(index->first, std::vector<Dot>());
    curves[index->second].second.push_back(dot);
  }
  for (auto& [name, dots] : curves) std::ranges::sort(dots, {}, &Dot::x);
  return curves;
}

class Axes {
 public:
  explicit Axes(const std::vector<Curve>& curves) {
    for (const auto& [name, dots] : curves) {
      for (const Dot& dot : dots) {
        least_x_ = std::min(least_x_, dot.x);
        most_x_ = std::max(most_x_, dot.x);
        lowest_ = std::min(lowest_, static_cast<int>(std::floor(std::log10(dot.rate() / dot.spread()))));
        highest_ = std::max(highest_, static_cast<int>(std::ceil(std::log10(dot.rate()))));
      }
    }
    highest_ = std::max(highest_, lowest_ + 1);
  }

  double x(double value) const {
    constexpr double kMargin = 16;
    const double share = most_x_ > least_x_ ? (value - least_x_) / (most_x_ - least_x_) : 0.5;
    return kLeft + kMargin + share * (kRight - kLeft - 2 * kMargin);
  }
  double y(double rate) const {
    return std::max(kTop, kBottom - (std::log10(rate) - lowest_) / (highest_ - lowest_) * (kBottom - kTop));
  }

  std::string svg(const std::string& x_name) const {
    std::string text;
    for (int power = lowest_; power <= highest_; ++power) {
      text += fmt::format(
          R"(<path d="M{0} {1:.1f}H{2}" stroke="#8884"/><text x={3} y={1:.1f} dy=4 text-anchor=end>1e{4}</text>)",
          kLeft, y(std::pow(10, power)), kRight, kLeft - 6, power);
    }
    const auto label = [&](double at, double down, const std::string& words) {
      text += fmt::format("<text x={:.1f} y={} text-anchor=middle>{}</text>", at, kBottom + down, words);
    };
    if (!x_name.empty()) {
      for (const double value : {least_x_, (least_x_ + most_x_) / 2, most_x_})
        label(x(value), 16, fmt::format("{:.4g}", value));
      label((kLeft + kRight) / 2, 34, html_escaped(x_name));
    }
    return text +
           fmt::format(
               R"svg(<text transform="translate(12 {}) rotate(-90)" text-anchor=middle>errors a shot</text>)svg",
               (kTop + kBottom) / 2);
  }

 private:
  double least_x_ = INFINITY;
  double most_x_ = -INFINITY;
  int lowest_ = 0;  ///< Powers of ten, like the next.
  int highest_ = -99;
};

}  // namespace

std::string error_rate_chart(const nlohmann::ordered_json& job) {
  std::vector<Curve> curves = curves_with_errors(job.at("points"));
  if (curves.empty()) return "";
  const size_t all = curves.size();
  curves.resize(std::min(all, kColours.size()));
  const Axes axes(curves);
  std::string svg = axes.svg(job.at("x_name"));
  std::string legend;
  for (size_t i = 0; i < curves.size(); ++i) {
    std::string line;
    svg += fmt::format(R"(<g stroke="{0}" fill="{0}">)", kColours.at(i));
    for (const Dot& dot : curves[i].second) {
      const double x = axes.x(dot.x);
      line += fmt::format("{:.1f},{:.1f} ", x, axes.y(dot.rate()));
      svg += fmt::format(
          R"(<path d="M{0:.1f} {1:.1f}V{2:.1f}"/><circle cx={0:.1f} cy={3:.1f} r=3><title>{4:.0f} errors in {5:.0f} shots</title></circle>)",
          x, axes.y(dot.rate() / dot.spread()), axes.y(dot.rate() * dot.spread()), axes.y(dot.rate()),
          dot.errors, dot.shots);
    }
    svg += fmt::format(R"(<polyline fill="none" points="{}"/></g>)", line);
    if (!curves[i].first.empty())
      legend += fmt::format(R"(<span style="color: {}">&#9679;</span> {}<br>)", kColours.at(i),
                            html_escaped(curves[i].first));
  }
  if (all > curves.size())
    legend += fmt::format("<span class=note>These are {} of {} curves.</span>", curves.size(), all);
  return fmt::format(
             R"(<figure><svg viewBox="0 0 510 292" role=img aria-label="Error rates">{}</svg><figcaption>Job {}, {}<p>{}</p></figcaption></figure>)",
             svg, html_escaped(job.at("id").get<std::string>()),
             html_escaped(job.at("name").get<std::string>()), legend) +
         '\n';
}

}  // namespace seamgrid
