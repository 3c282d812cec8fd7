#include "job/run_loader.h"

#include <spdlog/spdlog.h>

#include "rounds/window_size.h"

namespace seamgrid {

void RunLoader::step(std::shared_ptr<const JobCatalog> catalog) {
  const bool is_new = std::exchange(catalog_, catalog) != catalog;
  std::erase_if(runs_, [&](const auto& run) { return !catalog->is_active(run.first); });
  for (const auto& [id, job] : catalog->jobs) {
    if (!job.current().is_active()) continue;
    std::shared_ptr<Loading>& run = runs_[job.current().tag];
    if (!run) run = std::make_shared<Loading>();
    if (is_new) run->has_stored_all = false;
    if (run->is_busy || machine_.loop().now() < run->rests_until || busy_ == Policy::kLoadsAtOnce) continue;
    if (Work work = next_work(job, *run)) start(id, run, std::move(work));
  }
}

void RunLoader::start(const std::string& job, const std::shared_ptr<Loading>& run, Work work) {
  run->is_busy = true;
  SG_CHECK(++busy_ <= Policy::kLoadsAtOnce);
  pool_->run([this, job, weak = std::weak_ptr(run), work = std::move(work)] {
    std::function<void(Loading&)> then;
    Duration rest{};
    try {
      then = work();
    } catch (const Unavailable&) {
      rest = Policy::kLookAgainAfter;
    } catch (const std::exception& error) {
      spdlog::error("can't load job {}: {}", job, error.what());
      then = [failure = std::string(error.what())](Loading& failed) { failed.failure = failure; };
      rest = Policy::kLoadAgainAfterFailure;
    }
    machine_.loop().post([this, weak, then = std::move(then), rest] {
      --busy_;
      const std::shared_ptr<Loading> loading = weak.lock();
      if (!loading) return;
      loading->is_busy = false;
      loading->rests_until = machine_.loop().now() + rest;
      if (then) then(*loading);
      SG_CHECK(loading->planned || !loading->devices);
    });
  });
}

RunLoader::Work RunLoader::next_work(const JobRecord& job, Loading& run) {
  if (run.devices) return run.has_stored_all ? nullptr : store_models(run);
  if (run.planned) return load_devices(job.current(), run.planned);
  return [&machine = machine_, job] {
    const auto planned = std::make_shared<const PlannedRun>(
        job, job.current(), std::bind_front(&GeneratorMachine::read, &machine));
    return [planned](Loading& loaded) { loaded.planned = planned; };
  };
}

RunLoader::Work RunLoader::load_devices(const JobRun& record, std::shared_ptr<const PlannedRun> planned) {
  return [&machine = machine_, record, planned = std::move(planned)] {
    const std::shared_ptr<LoadedDevices> devices = machine.load(planned, record);
    RunNeeds needs{planned->plan.room(
        planned->owner, [&](uint32_t device) -> const Model& { return devices->model(device); })};
    for (uint32_t device = 0; device < planned->plan.devices.size(); ++device) {
      const Model& model = devices->model(device);
      needs.sizes.push_back(
          {kReservedWindows * coded_bytes(model, window_rounds(model)), model.bytes().size()});
    }
    return [devices, needs](Loading& loaded) {
      std::tie(loaded.devices, loaded.needs) = std::tie(devices, needs);
    };
  };
}

RunLoader::Work RunLoader::store_models(Loading& run) {
  std::map<std::string, uint32_t> wanted;
  for (const StreamRecord& stream : catalog_->streams) {
    if (stream.job_run == run.planned->tag && !run.stored_models.contains(stream.model_id))
      wanted.emplace(stream.model_id, run.planned->places.at(stream.job_stream).device);
  }
  run.has_stored_all = wanted.empty();
  if (wanted.empty()) return nullptr;
  return [&machine = machine_, devices = run.devices, wanted] {
    const std::unique_ptr<Files> store = machine.open_models();
    for (const auto& [id, device] : wanted) {
      // Named by its bytes, whatever the plan has said.
      const Model& model = devices->model(device);
      if (const std::string name = model.id(); !store->exists(name))
        store->replace(name, model.bytes().view());
    }
    return [wanted](Loading& loaded) {
      for (const auto& [id, device] : wanted) loaded.stored_models.insert(id);
    };
  };
}

}  // namespace seamgrid
