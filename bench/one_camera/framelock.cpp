// A real venue, and a router's real media thread. Only the schedule and the outputs are left out, since the
// peers have neither: in their place, the router asks for one camera for ever.
#include <fmt/core.h>

#include <set>

#include "drill/faults/fault_layer.h"
#include "io/process_host.h"
#include "media/receiver_report.h"
#include "media/subscriber.h"
#include "one_camera/carrier.h"
#include "router/needs.h"
#include "router/router_worker.h"
#include "show/show_file.h"
#include "venue/venue.h"

namespace framelock::bench {
namespace {

std::string path_list(const EmulatedNode& node) {
  std::string list;
  for (std::size_t path = 1; path < node.paths.size(); ++path) {
    list += fmt::format(R"({{ address = "{}", bind = "{}" }}, )", node.paths[path].front.to_string(),
                        node.paths[path].real.to_string());
  }
  return list;
}

/// A production needs three routers. The other two are never started.
ShowPtr show_for(const Course& course) {
  const Address lan = course.receiver.paths[kLan].real;
  return parse_show(
      fmt::format(R"(
    name = "one-camera"
    video = {{ mbps = {} }}
    network = {{ paths = {}{} }}
    venue = [{{ name = "v1", cameras = 1, workers = 1, path = [{}] }}]
    production = [{{ name = "world", outputs = 1, delay_ms = {} }}]
    [[hub]]
    name = "london"
    router = [{{ timekeeper = true, workers = 1, lan = "{}", path = [{}] }}, {{ address = "{}" }}, {{ address = "{}" }}]
    receiver = {{ address = "{}" }})",
                  course.mbps, course.paths(), course.duplicate ? R"(, protection = "duplicate")" : "",
                  path_list(course.sender), to_ms(course.delay), lan.to_string(), path_list(course.receiver),
                  lan.plus(1000).to_string(), lan.plus(2000).to_string(), lan.plus(3000).to_string()));
}

/// Runs a router's worker, and hands on each frame that it puts on the frames.
class Tap final : public Actor {
 public:
  Tap(Actor& worker, FrameCache& frames, Id camera, Deliver deliver)
      : worker_(worker), frames_(frames), camera_(camera), deliver_(std::move(deliver)) {}

  void receive(MonoTime now, const Batch& batch) override { worker_.receive(now, batch); }
  Duration longest_holdoff() const override { return worker_.longest_holdoff(); }

  MonoTime poll(MonoTime now) override {
    const MonoTime wake = worker_.poll(now);
    for (const FrameNumber newest = kRate.frame_at(true_time()); next_ <= newest; ++next_)
      awaited_.insert(next_);
    std::erase_if(awaited_, [&](FrameNumber frame) {
      const GrainPtr picture = frames_.get(camera_, frame);
      if (picture) deliver_(*picture);
      return picture || frame < next_ - kRate.frames_in(1s);
    });
    return wake;
  }

 private:
  Actor& worker_;
  FrameCache& frames_;
  Id camera_;
  Deliver deliver_;
  FrameNumber next_ = kRate.frame_at(true_time());
  std::set<FrameNumber> awaited_;
};

class OneCameraRouter final : public Node {
 public:
  OneCameraRouter(NodeSetup setup, Duration delay, Deliver deliver)
      : Node(std::move(setup)),
        camera_(show().cameras.begin()->second),
        subscription_{camera_.id, 0, kForever, Priority::kOnAir, delay},
        workers_(*this, 2 * bytes_in(kCameraMbps, delay), shared_),
        tap_(*workers_.workers.front(), shared_.frames, camera_.id, std::move(deliver)) {
    shared_.publish({shared_show()});
  }

  Actor& worker(int /*index*/) override { return tap_; }

 private:
  void on_show(MonoTime now) override { keep(now, camera_.venue, Attention::kIdle); }
  void on_message(MonoTime /*now*/, const Message& /*message*/) override {}
  void on_status(MonoTime /*now*/, Status& /*status*/) override {}

  MonoTime on_poll(MonoTime now) override {
    if (now >= next_plan_) {
      next_plan_ = now + kRate.period();
      subscriber_.ask(now, {{camera_.venue, {subscription_}}});
      shared_.arrivals.take();
      shared_.publish({.show = shared_show(),
                       .hold = subscription_.delay,
                       .needs = {time_need(show(), subscription_, Id{}, link(now, camera_.venue))}});
    }
    for (const Nack& nack : shared_.resends.take()) send(now, camera_.venue, Topic::kNack, nack);
    return std::min({next_plan_, subscriber_.poll(now), reporter_.poll(now)});
  }

  Camera camera_;
  Subscription subscription_;
  RouterShared shared_;
  WorkerPool<RouterWorker> workers_;
  Tap tap_;
  Subscriber subscriber_{*this};
  ReceiverReporter reporter_{*this, workers_.arrived};
  MonoTime next_plan_;
};

class Framelock final : public Carrier {
 public:
  Framelock(const Course& course, Deliver deliver)
      : show_(show_for(course)),
        venue_host_(config("v1"), real_platform()),
        router_host_(config("london/r1"), real_platform()),
        venue_(setup("v1", venue_host_, venue_records_)),
        router_(setup("london/r1", router_host_, router_records_), course.delay, std::move(deliver)) {
    const auto give_up = [](const std::exception_ptr& failure) { std::rethrow_exception(failure); };
    move_to(End::kReceiver);
    router_host_.start(router_, give_up);
    move_to(End::kSender);
    venue_host_.start(venue_, give_up);
  }

  ~Framelock() override {
    venue_host_.stop();
    router_host_.stop();
  }

 private:
  const NodeConfig& config(std::string_view name) const { return show_->nodes.at(id_of(name)); }
  NodeSetup setup(std::string_view name, Host& host, Records& records) const {
    return {show_, id_of(name), Bundle{}.issue(config(name).key()), host, records};
  }

  ShowPtr show_;
  VolatileRecords venue_records_;
  VolatileRecords router_records_;
  ProcessHost venue_host_;
  ProcessHost router_host_;
  Venue venue_;
  OneCameraRouter router_;
};

}  // namespace

std::unique_ptr<Carrier> make_framelock(const Course& course, Deliver deliver) {
  return std::make_unique<Framelock>(course, std::move(deliver));
}

}  // namespace framelock::bench
