// One production's work is shared evenly, so that its clean load grows with its machines. The drills
// `scale-*` fill the machines, which takes minutes. These play them at a lower rate, and count the work.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "drill/file/drill_file.h"
#include "show/setting.h"
#include "sim/show/sim_cluster.h"

namespace framelock::sim {
namespace {

struct Work {
  double for_each_output = 0;  ///< In seconds, of all the nodes together.
  double busiest_over_mean = 0;
};

Work work_in(const std::string& name, Role role) {
  spdlog::set_level(spdlog::level::off);
  const drill::Drill drill =
      drill::parse_drill(read_text_file(SOURCE_DIR "/drills/" + name + ".toml"), name, {.mbps = 30});
  const drill::Staging staging{drill};
  World world{staging.network()};
  drill::Record record;
  const SimCluster cluster{drill, staging, world, record};
  const ShowPtr show = staging.whole_show(staging.opening());
  const auto work_of = [&](Id node) { return to_seconds(cluster.machine(node).node()->host().cpu_time(1)); };
  world.run_for(2s);
  std::map<Id, double> before;
  for (const auto& [id, node] : show->nodes) {
    if (node.role == role) before[id] = work_of(id);
  }
  world.run_for(1s);
  double most = 0;
  double all = 0;
  for (const auto& [id, work] : before) {
    most = std::max(most, work_of(id) - work);
    all += work_of(id) - work;
  }
  return {all / static_cast<double>(show->outputs.size()), most * static_cast<double>(before.size()) / all};
}

TEST(Scale, EachRouterThatIsAddedTakesItsShareOfOneProduction) {
  const Work three = work_in("scale-routers-3", Role::kRouter);
  for (const char* drill : {"scale-routers-6", "scale-routers-12"}) {
    const Work more = work_in(drill, Role::kRouter);
    EXPECT_LT(more.for_each_output, 1.3 * three.for_each_output) << drill;
    EXPECT_LT(more.busiest_over_mean, 1.17) << drill;
  }
}

TEST(Scale, SoDoesASecondReceiver) {
  const Work two = work_in("scale-receivers-2", Role::kReceiver);
  EXPECT_LT(two.for_each_output * two.busiest_over_mean / 2,
            work_in("scale-receivers-1", Role::kReceiver).for_each_output / 1.8);
}

}  // namespace
}  // namespace framelock::sim
