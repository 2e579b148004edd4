#include "sidecar/supervisor.h"

#include "sidecar/jobs.h"
#include "sidecar/process.h"

namespace framelock::sidecar {
namespace {

constexpr std::array kKindNames{"hand_off", "srt_in", "record"};

class Keeper final : public rtp::ServiceLoop {
 public:
  Keeper(const rtp::Setup& setup, rtp::Service& service, const Latest<Timebase>& timebase)
      : ServiceLoop(setup, service), timebase_(timebase) {}
  ~Keeper() override {
    for (auto& [command, process] : processes_) retiring_.push_back(std::move(process));
    stop_all(std::move(retiring_));
  }

 private:
  void on_show() override {
    jobs_ = jobs_of(show(), self());
    auto old = std::exchange(processes_, {});
    for (const Job& job : jobs_) {
      std::unique_ptr<Process>& kept = old[job.command];
      processes_[job.command] = kept ? std::move(kept) : std::make_unique<Process>(job.command);
    }
    for (auto& [command, process] : old) {
      if (process) retiring_.push_back(std::move(process));
    }
  }

  MonoTime on_poll(MonoTime /*now*/) override { return kNever; }

  void on_status(MonoTime now, Status& status) override {
    std::erase_if(retiring_, [&](const auto& process) { return process->retire(now); });
    for (const Job& job : jobs_) {
      Process& process = *processes_.at(job.command);
      // A new one may need the ports of one that is hanging up, which has a second for that.
      if (!process.has_begun() && !retiring_.empty()) continue;
      const std::size_t first = status.metrics.size();
      const std::size_t first_alarm = status.alarms.size();
      process.poll(now, job.name, status);
      if (const auto timebase = timebase_.get(); job.kind == Job::Kind::kRecorder && timebase->locked)
        process.tell({*timebase, job.source});
      // A decoder that is down is a fault of its camera, and not of an output.
      for (Alarm& alarm : std::span(status.alarms).subspan(first_alarm)) {
        if (job.kind == Job::Kind::kInput && alarm.kind == "sidecar_down") alarm.kind = "srt_undecoded";
      }
      for (Metric& metric : std::span(status.metrics).subspan(first))
        metric.labels["kind"] = kKindNames.at(static_cast<std::size_t>(job.kind));
    }
  }

  const Latest<Timebase>& timebase_;
  std::vector<Job> jobs_;
  std::map<std::vector<std::string>, std::unique_ptr<Process>> processes_;  ///< By command.
  std::vector<std::unique_ptr<Process>> retiring_;
};

}  // namespace

Supervisor::Supervisor(const rtp::Setup& setup, const Latest<Timebase>& timebase)
    : Service(setup, [](const Show& /*show*/, Id /*node*/) { return std::vector<Load>{}; }) {
  start<Keeper>("supervisor", rtp::Priority::kBackground, 1, setup, timebase);
}

}  // namespace framelock::sidecar
