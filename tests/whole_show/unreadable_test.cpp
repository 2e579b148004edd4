#include "router/productions.h"
#include "schedule/batch_seal.h"
#include "schedule/report.h"
#include "studio.h"

namespace framelock::sim {
namespace {

/// A router without media, which misreads its peers' batches once it is told how. Their seals stay whole.
class Misreader final : public Node, CameraOutlook {
 public:
  Misreader(NodeSetup setup, schedule::Store& store)
      : Node(std::move(setup)), productions(*this, *this, store) {}

  Actor& worker(int /*index*/) override { return idle_worker_; }

  Productions productions;
  std::function<void(Buffer&)> misreads;

 private:
  struct IdleWorker final : Actor {
    void receive(MonoTime /*now*/, const Batch& /*batch*/) override {}
    MonoTime poll(MonoTime /*now*/) override { return kNever; }
  };

  void on_message(MonoTime now, const Message& message) override {
    if (!misreads || message.topic != Topic::kSchedule) return productions.on_message(now, message);
    auto report = decode<schedule::Report>(message.body).value();
    for (auto& log : report.logs) {
      for (schedule::StanceRun& run : log) {
        if (run.batch.empty()) continue;
        misreads(run.batch);
        run.batch = schedule::sealed(std::move(run.batch));
      }
    }
    productions.on_message(now, {message.from, message.topic, encode(report)});
  }
  void on_show(MonoTime now) override { productions.on_show(now); }
  MonoTime on_poll(MonoTime now) override { return productions.on_poll(now); }
  void on_status(MonoTime now, Status& status) override { productions.on_status(now, status); }

  bool is_shed(const Production& /*production*/, const Flow& /*flow*/) const override { return false; }
  void warn_of(MonoTime /*now*/, const Production& /*production*/, const Flow& /*flow*/,
               Warnings& /*warnings*/) const override {}
  bool is_strained(MonoTime /*now*/, bool /*is_burst*/) const override { return false; }
  Run run_in_hand(Id /*flow*/, FrameNumber first) const override { return {first}; }
  std::shared_ptr<const Stills> stills() const override { return std::make_shared<Stills>(); }

  IdleWorker idle_worker_;
};

TEST(UnreadableBatch, StopsThatRouterUnderAnAlarmWhileTheOthersCut) {
  Studio studio;
  const Id id = id_of("a/r3");
  Machine& machine = studio.cluster.machine(id);
  auto& router = machine.start<Misreader>(studio.as_version(studio.show), studio.cluster.disk(id));
  const auto alarms = [&] { return router.status(machine.now()).alarms; };
  const auto is_raised = testing::Contains(testing::Field(&Alarm::kind, "schedule_unreadable"));
  studio.world.run_for(3s);
  ASSERT_THAT(alarms(), testing::Not(is_raised));

  router.misreads = [](Buffer& batch) { batch.push_back(0); };
  EXPECT_EQ(studio.shown(studio.press(Take{to(2)}).frame), "v1/cam2");
  EXPECT_THAT(alarms(), is_raised);
  const CutList& cut_list = router.productions.cut_lists().at(kHome);
  EXPECT_LT(cut_list.committed, cut_list.first);
  EXPECT_EQ(cut_list.leased, cut_list.committed);
}

TEST(MisreadBatch, LeavesNoWrongRowInAnyLog) {
  for (const std::string name : {"a/r1", "a/r2", "a/r3"}) {
    Studio studio;
    const Id id = id_of(name);
    Machine& machine = studio.cluster.machine(id);
    auto& router = machine.start<Misreader>(studio.as_version(studio.show), studio.cluster.disk(id));
    studio.world.run_for(3s);
    router.misreads = [](Buffer& bytes) {
      auto batch = decode<CommandBatch>(bytes).value();
      for (JudgedCommand& judged : batch.commands) {
        // It lands at once, before any checksum can come.
        judged.command.action = Take{to(1)};
        judged.command.operator_name = "nobody";
        judged.cold = 0;
      }
      bytes = encode(batch);
    };
    studio.press(Take{to(2)});
    studio.world.run_for(5s);
    const auto alarms = router.status(machine.now()).alarms;
    EXPECT_THAT(alarms, testing::Contains(testing::Field(&Alarm::kind, "schedule_diverged"))) << name;
    std::vector<std::string> operators;
    for (const auto& [place, row] : studio.cluster.disk(id).contents.log.rows()) {
      if (!row.operator_name.empty()) operators.push_back(row.operator_name);
    }
    EXPECT_THAT(operators, testing::ElementsAre("anna")) << name;
  }
}

}  // namespace
}  // namespace framelock::sim
