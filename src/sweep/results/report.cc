#include "sweep/results/report.h"

#include <algorithm>

#include "sweep/check/reference_sampler.h"

namespace seamgrid {
namespace {

using Json = nlohmann::ordered_json;

double milliseconds(Duration duration) { return std::round(to_seconds(duration) * 1e6) / 1e3; }
double ratio(double part, double whole) { return whole > 0 ? part / whole : 0; }

/// Some streams together.
struct Totals {
  void add(const StreamOutcome& stream, const UsersRounds& users) {
    const StreamState shown = stream.in(users);
    ++streams;
    offers += shown.offers;
    deliveries += shown.deliveries;
    missing += users(stream.missing());
    streams_compared += stream.deliveries.compared_with_reference > 0;
    delays.lag.add(stream.delays.lag);
    delays.age.add(stream.delays.age);
    acks.add(stream.ack_delays);
    delays.longest_gap = std::max(delays.longest_gap, stream.delays.longest_gap);
    worst_lag_p99 = std::max(worst_lag_p99, stream.delays.lag.quantile(0.99));
  }

  Json json(double seconds) const {
    return {{"streams", streams},
            {"due", offers.due},
            {"acknowledged", offers.acknowledged},
            {"delivered", deliveries.delivered},
            {"refused", offers.refused},
            {"wrong", deliveries.wrong},
            {"missing", missing},
            {"defects", deliveries.defects},
            {"rounds_per_s", ratio(deliveries.delivered, seconds)},
            {"defects_per_s", ratio(deliveries.defects, seconds)},
            {"lag_ms", quantiles(delays.lag)},
            {"age_ms", quantiles(delays.age)},
            {"ack_ms", quantiles(acks)},
            {"worst_stream_lag_p99_ms", milliseconds(worst_lag_p99)},
            {"longest_delivery_gap_ms", milliseconds(delays.longest_gap)},
            {"multi_unit_share", ratio(deliveries.multi_unit_defects, deliveries.defects)}};
  }

  size_t streams = 0;
  size_t streams_compared = 0;
  Offers offers;
  Deliveries deliveries;
  Round missing = 0;
  Delays delays;
  Histogram acks;
  Duration worst_lag_p99{};
};

Json late_json(const LateRounds& late, const UsersRounds& users) {
  Json json = Json::array();
  for (const auto& [first, end, rounds] : late.spells())
    json.push_back(
        {to_seconds(first * LateRounds::kTick), to_seconds(end * LateRounds::kTick), users(rounds)});
  return json;
}

Json stream_json(const NamedPlan& named, const StreamOutcome& stream) {
  const auto* circuit = std::get_if<ModularCircuit>(&named.plan.entry.source);
  const UsersRounds users = named.plan.users_rounds();
  return {{"user", named.name.user},
          {"name", named.name.name},
          {"strong_id", named.strong_id},
          {"d", circuit != nullptr ? Json(circuit->distance) : Json()},
          {"rate", named.plan.entry.rate ? Json(users.rate(*named.plan.entry.rate)) : Json()},
          {"substreams",
           named.plan.striping ? named.plan.striping->substreams : named.plan.entry.substreams.value_or(1)},
          {"due", users(stream.offers.due)},
          {"delivered", users(stream.deliveries.delivered)},
          {"refused", users(stream.offers.refused)},
          {"defects", stream.deliveries.defects},
          {"lag_ms", quantiles(stream.delays.lag)},
          {"late", late_json(stream.delays.late, users)}};
}

Json timeline_json(const Timeline& timeline) {
  Json json = Json::object();
  for (const Timeline::Sample& sample : timeline.samples()) {
    json["seconds"].push_back(std::round(sample.seconds * 1e3) / 1e3);
    json["due"].push_back(sample.due);
    json["delivered"].push_back(sample.delivered);
    json["refused"].push_back(sample.refused);
    json["lag_p50_ms"].push_back(milliseconds(sample.lag_p50));
    json["lag_p99_ms"].push_back(milliseconds(sample.lag_p99));
    json["lag_max_ms"].push_back(milliseconds(sample.lag_max));
  }
  return json;
}

Json spikes_json(const LagSpikes& spikes) {
  Json kept = Json::array();
  for (const LagSpikes::Spike& spike : spikes.kept()) {
    kept.push_back({{"start_s", std::round(spike.start_s * 1e3) / 1e3},
                    {"end_s", std::round(spike.end_s * 1e3) / 1e3},
                    {"max_lag_ms", milliseconds(spike.longest)},
                    {"streams", spike.streams}});
  }
  return {{"over_ms", milliseconds(LagSpikes::kLate)}, {"count", spikes.count()}, {"worst", kept}};
}

void add_estimate(Json& row, const std::string& key, const std::optional<Estimate>& estimate) {
  row[key] = estimate ? Json(estimate->value) : Json();
  row[key + "_low"] = estimate ? Json(estimate->low) : Json();
  row[key + "_high"] = estimate ? Json(estimate->high) : Json();
}

}  // namespace

Json points_json(const Tallies& tallies) {
  std::vector<const SweepPoint*> points;
  points.reserve(tallies.points.size());
  for (const auto& [strong_id, point] : tallies.points) points.push_back(&point);
  std::ranges::sort(points, {}, [](const SweepPoint* point) {
    auto order = nlohmann::json::array({!point->superseded});
    for (const char* key : {"user", "modules", "basis", "p_seam", "p_bulk", "d", "rounds", "file"}) {
      order.push_back(point->metadata.value(key, nlohmann::json()));
    }
    order.insert(order.end(), {point->metadata, point->decoder});
    return order;
  });
  Json json = Json::array();
  for (const SweepPoint* point : points) {
    const ErrorRate rate = point->rate();
    Json& row = json.emplace_back(point->metadata);
    row.update({{"rule", point->rule},
                {"decoder", point->decoder},
                {"superseded", point->superseded},
                {"strong_id", point->strong_id},
                {"estimator", point->is_estimated() ? "splitting" : "counting"},
                {"shots", point->tally.shots},
                {"errors", point->tally.errors},
                {"discards", point->tally.discards},
                {"observable_errors", point->tally.observable_errors},
                {"flag", flag_name(rate.flag)}});
    const bool has_none = rate.flag == ErrorRate::Flag::kTooFewRuns;
    add_estimate(row, "per_shot", has_none ? std::nullopt : std::optional(rate.per_shot));
    add_estimate(row, "per_round", rate.per_round);
    if (rate.has_only_a_range_per_round) row["per_round"] = nullptr;
    for (const auto& [decoder, counts] : point->tally.versus) {
      Json& rivalry = row["versus"][decoder];
      for (size_t i = 0; i < counts.size(); ++i) rivalry[std::string(kRivalryParts[i])] = counts[i];
    }
    if (!point->is_estimated()) continue;
    const SplitTally& split = point->split;
    row["splitting"] = {{"runs", split.runs},
                        {"trial_runs", split.finished - split.runs},
                        {"relative_error", has_none ? Json() : Json(split.relative_error())},
                        {"decoded", split.decoded},
                        {"cpu_seconds", split.seconds}};
  }
  return json;
}

Json quantiles(const Histogram& delays) {
  return {{"p50", milliseconds(delays.quantile(0.5))},
          {"p99", milliseconds(delays.quantile(0.99))},
          {"p999", milliseconds(delays.quantile(0.999))},
          {"max", milliseconds(delays.max())}};
}

Json make_report(const std::vector<NamedPlan>& plans, const RunOutcome& outcome, const Tallies& tallies) {
  Totals all;
  std::map<std::string, Totals> users;
  Json streams = Json::array();
  Json failures = Json::array();
  for (size_t i = 0; i < plans.size(); ++i) {
    const StreamOutcome& stream = outcome.streams[i];
    all.add(stream, plans[i].plan.users_rounds());
    users[plans[i].name.user].add(stream, plans[i].plan.users_rounds());
    streams.push_back(stream_json(plans[i], stream));
    if (!stream.failure.empty()) failures.push_back(plans[i].name.name + ": " + stream.failure);
  }
  const auto defects = static_cast<double>(all.deliveries.defects);
  Json report{{"version", 2}, {"seconds", outcome.clocked_seconds}, {"interrupted", outcome.interrupted}};
  report["started_unix_s"] = outcome.started_unix_s;
  report.update(all.json(outcome.clocked_seconds));
  report["delivered_by_stop"] = outcome.delivered_by_stop;
  report["drain_seconds"] = outcome.drain_seconds;
  report["lag_after_stop_ms"] = quantiles(outcome.lag_after_stop);
  report["generator_delay_ms"] = quantiles(outcome.making_delays);
  report["backlog_slope"] = outcome.timeline.backlog_slope();
  report["cpu_seconds"] = {{"servers", outcome.server_cpu_seconds}, {"clients", outcome.client_cpu_seconds}};
  report["cpu_ns_per_defect"] = {{"servers", ratio(outcome.server_cpu_seconds * 1e9, defects)},
                                 {"clients", ratio(outcome.client_cpu_seconds * 1e9, defects)}};
  report["client_ns_per_defect"] = {{"making", ratio(all.offers.making_cpu_seconds * 1e9, defects)},
                                    {"checking", ratio(outcome.checking_cpu_seconds * 1e9, defects)},
                                    {"reference", ratio(outcome.reference_cpu_seconds * 1e9, defects)}};
  report["lag_spikes"] = spikes_json(outcome.spikes);
  report["batches"] = all.offers.batches;
  report["code_bits_per_defect"] = ratio(8.0 * all.offers.bytes, all.offers.defects);
  report["reference_sample"] = {{"method", ReferenceSampler::kMethod},
                                {"rounds", all.deliveries.compared_with_reference},
                                {"streams", all.streams_compared},
                                {"cpu_seconds", outcome.reference_cpu_seconds}};
  report["failures"] = std::move(failures);
  report["points"] = points_json(tallies);
  for (const auto& [user, totals] : users) report["users"][user] = totals.json(outcome.clocked_seconds);
  report["by_stream"] = std::move(streams);
  report["timeline"] = timeline_json(outcome.timeline);
  return report;
}

bool is_sound(const Json& report) {
  return report.at("wrong") == 0 && report.at("missing") == 0 && report.at("failures").empty();
}

}  // namespace seamgrid
