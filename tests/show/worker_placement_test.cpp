#include "show/worker_placement.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "show/load.h"
#include "show/shows.h"

namespace framelock {
namespace {

int some_workers() { return *rc::gen::inRange(1, kMaxWorkers + 1); }

std::vector<Load> some_loads() {
  std::vector<Load> loads;
  for (const std::uint32_t id :
       *rc::gen::unique<std::vector<std::uint32_t>>(rc::gen::arbitrary<std::uint32_t>()))
    loads.push_back({Id{id}, *rc::gen::element(2.0, 50.0, 300.0, 300.0, 1200.0)});
  return loads;
}

/// From the least busy worker to the busiest.
double spread(const std::vector<Load>& loads, const WorkerPlacement& placement, int workers) {
  std::vector<double> mbps(workers);
  for (const Load& load : loads) mbps.at(placement.at(load.subject)) += load.mbps;
  return std::ranges::max(mbps) - std::ranges::min(mbps);
}

double heaviest(const std::vector<Load>& loads) {
  return loads.empty() ? 0 : std::ranges::max(loads, {}, &Load::mbps).mbps;
}

RC_GTEST_PROP(WorkerPlacement, StaysWithinOneFlowAsAShowGrows, ()) {
  const int workers = some_workers();
  const std::vector<Load> all = some_loads();
  WorkerPlacement placement;
  for (std::vector<Load> loads; loads.size() < all.size();) {
    loads.assign(all.begin(), all.begin() + *rc::gen::inRange(std::ssize(loads) + 1, std::ssize(all) + 1));
    placement = place_on_workers(loads, workers, placement);
    RC_ASSERT(spread(loads, placement, workers) <= heaviest(loads));
  }
}

RC_GTEST_PROP(WorkerPlacement, NoChangeMovesAFlow, ()) {
  const int workers = some_workers();
  const std::vector<Load> all = some_loads();
  WorkerPlacement before;
  for (int reload = 0; reload < 5; ++reload) {
    std::vector<Load> loads;
    for (const Load& load : all) {
      if (*rc::gen::inRange(0, 4) > 0)
        loads.push_back({load.subject, load.mbps * *rc::gen::element(1, 1, 2)});
    }
    const WorkerPlacement after = place_on_workers(loads, workers, before);
    RC_ASSERT(after.size() == loads.size());
    for (const auto& [subject, worker] : after) {
      if (before.contains(subject)) RC_ASSERT(before.at(subject) == worker);
    }
    before = after;
  }
}

RC_GTEST_PROP(WorkerPlacement, AWorkerThatThereIsNotIsNeverKept, (int told)) {
  const int workers = some_workers();
  const int worker = place_on_workers({{Id{1}, 300}}, workers, {{Id{1}, told}}).at(Id{1});
  RC_ASSERT(worker >= 0);
  RC_ASSERT(worker < workers);
}

RC_GTEST_PROP(WorkerForFrame, EachRoundOfFramesVisitsEveryWorker, (std::uint32_t flow, std::uint32_t round)) {
  const int workers = some_workers();
  std::set<int> visited;
  for (int step = 0; step < workers; ++step)
    visited.insert(worker_for_frame(Id{flow}, FrameNumber{round} * workers + step, workers));
  RC_ASSERT(std::ssize(visited) == workers && *visited.begin() == 0 && *visited.rbegin() == workers - 1);
}

RC_GTEST_PROP(WorkerForFrame, NoTwoFlowsKeepMeeting, (std::uint32_t flow)) {
  const int workers = *rc::gen::inRange(2, kMaxWorkers + 1);
  const std::uint32_t other = flow + *rc::gen::inRange(1, 100) * workers;
  int meetings = 0;
  for (FrameNumber frame = 0; frame < 2000; ++frame)
    meetings +=
        worker_for_frame(Id{flow}, frame, workers) == worker_for_frame(Id{other}, frame, workers) ? 1 : 0;
  RC_ASSERT(meetings < 1200);
}

TEST(WorkerPlacement, OutputsWhoseIdsAllFallAlikeAreSpreadByTheirLayers) {
  std::string text = replaced(small_show(), "outputs = 3\n", "delay_ms = 70\n");
  for (int number = 0, found = 0; found < 16; ++number) {
    const std::string name = fmt::format("o{}", number);
    if (static_cast<std::uint32_t>(id_of("world/" + name)) % 60 != 0) continue;
    text += fmt::format("[[production.output]]\nname = \"{}\"\nlayers = {}\n", name, found++ == 0 ? 3 : 1);
  }
  const ShowPtr show = parse_show(text + "[network]\ndelay_ms = 50\n");
  std::map<int, std::size_t> layers;
  for (const auto& [output, worker] : place_outputs(*show, show->nodes.at(id_of("london/receiver"))))
    layers[worker] += show->outputs.at(output).initial.size();
  EXPECT_THAT(layers, testing::AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, 3))));
}

}  // namespace
}  // namespace framelock
