#include "nmos/server.h"

#include <spdlog/spdlog.h>

#include <boost/circular_buffer.hpp>
#include <deque>

#include "io/fail_alone.h"
#include "io/http_client.h"
#include "io/http_server.h"
#include "io/tcp.h"
#include "nmos/api.h"
#include "nmos/neighbours.h"
#include "nmos/registration.h"
#include "node/channel.h"
#include "show/changes/provisional.h"
#include "show/hosts.h"
#include "show/keys/private_file.h"
#include "show/read_failure.h"
#include "show/setting.h"

namespace framelock::nmos {
namespace {

/// While an activation is scheduled, since the host's clock may step.
constexpr Duration kLongestWait = 1s;
constexpr Duration kSurveyInterval = 5s;
constexpr Duration kDiskRetryInterval = 1s;
constexpr Duration kRegistryInterval = 100ms;
constexpr Duration kTwinInterval = 250ms;
constexpr Duration kLookoutInterval = 500ms;
/// For a twin before a change, and for all while addresses are held.
constexpr Duration kShortPatience = 500ms;
/// For the other receivers, whose silence may refuse a change.
constexpr Duration kNeighbourPatience = 1s;
constexpr Duration kRequestTime = 2s;
/// After this long, a client may have given a request up and turned to the twin.
constexpr Duration kClientsPatience = 1s;
/// A stop waits about twice this long for the registry, at most.
constexpr Duration kUnregisterTime = 300ms;
/// A twin that has been given a change asks with this, and is asked back at once.
constexpr const char* kWithNews = "?news";
/// Far below a process's limit of descriptors, which its cameras need too.
constexpr std::size_t kMaxConnections = 128;

static_assert(rtp::AddressHold::kLongestAbsence < kShortPatience);

bool is_old(const http::Request& request) {
  return ArrivedAt::clock::now() - request.arrived > kClientsPatience;
}

/// Its path, up to the stream's id. Empty for a bulk request, which may be for any.
std::string stream_in(const http::Request& request) {
  const std::size_t end = request.target.find("/staged");
  return end == std::string::npos ? "" : request.target.substr(0, end);
}

http::Response held_up_response() {
  return refusal_response(Refusal("it was held up, and another change has come meanwhile", 503));
}

Machine this_machine(HostTable hosts) {
  const auto address_toward = [](const Address& to, const std::string& interface) -> std::optional<Address> {
    try {
      return rtp::origin_toward(to, interface).address;
    } catch (const std::system_error&) {
      return std::nullopt;
    }
  };
  return {list_interfaces(), address_toward, std::move(hosts), is_route_a_guess};
}

}  // namespace

/// One thread owns the patch bay. The registry and the twin have one each, and the other receivers two, since
/// any may be slow to answer.
class Server::Parts final : private http::Handler {
 public:
  Parts(ShowPtr show, HostTable hosts, Id self, const Platform& platform)
      : platform_(platform),
        config_(show->nodes.at(self).nmos),
        file_(std::move(show)),
        bay_(new_bay(self, this_machine(std::move(hosts)))) {
    const http::Headers cors{{"access-control-allow-origin", "*"},
                             {"access-control-allow-methods", "GET, PUT, POST, PATCH, HEAD, OPTIONS"},
                             {"access-control-allow-headers", "Content-Type, Accept"}};
    http::serve(thread_, {.listen = config_.listen, .headers = cors, .max_connections = kMaxConnections},
                *this);
    restore();
    poll();
  }
  ~Parts() override { stop(); }

  void start(std::function<void(const ShowPtr&)> connect) {
    connect_ = std::move(connect);
    thread_.every(kSurveyInterval, [this] { survey(); });
    thread_.every(kDiskRetryInterval, [this] { retry_disk(); });
    thread_.post([this] { look_out(); });
    thread_.every(kLookoutInterval, [this] { look_out(); });
    registry_thread_.every(kRegistryInterval, [this] { register_all(); });
    twin_thread_.every(kTwinInterval, [this] { ask_twin(); });
    for (ServiceThread* thread :
         {&thread_, &registry_thread_, &twin_thread_, &neighbour_thread_, &lookout_thread_})
      thread->start();
  }

  void stop() {
    is_stopping_ = true;
    for (ServiceThread* thread :
         {&thread_, &registry_thread_, &twin_thread_, &neighbour_thread_, &lookout_thread_})
      thread->stop();
    unregister();
  }

  void reload(const ShowPtr& show, const HostTable& hosts) {
    registry_thread_.post([this] { registration_.forget_refusals(); });
    thread_.post([this, show, hosts] {
      Machine machine = bay_.machine();
      machine.hosts = hosts;
      if (is_provisional(*std::exchange(file_, show))) {
        bay_ = new_bay(bay_.node().id, std::move(machine));
        restore();
      } else {
        bay_.reload(file_, std::move(machine));
      }
      poll();
    });
  }

  ShowPtr show() const { return view_.get()->show; }
  rtp::AddressHold& hold() { return hold_; }

  void report(Status& status) const {
    const auto view = view_.get();
    const auto own = status_.get();
    const std::string& name = view->node().name;
    status.alarms.insert(status.alarms.end(), own->alarms.begin(), own->alarms.end());
    if (const auto trouble = registry_trouble_.get(); !trouble->empty())
      status.alarm("nmos_registry", name,
                   fmt::format("The NMOS registry is not up to date with {}: {}", name, *trouble));
    if (const auto trouble = twin_trouble_.get(); !trouble->empty())
      status.alarm("nmos_twin", name,
                   fmt::format("{} cannot learn what is connected at its twin: {}", name, *trouble));
  }

 private:
  /// What the other threads may know.
  struct View {
    ShowPtr show;
    Id self{};
    Resources resources;

    const NodeConfig& node() const { return show->nodes.at(self); }
  };

  struct LetIn {
    ArrivedAt read;
    ArrivedAt at;
    std::string stream;
  };

  struct Change {
    http::Request request;
    http::Reply reply;
    std::vector<Id> silent;  ///< Found so while it waited, which spares it a wait of its own.
  };

  /// A change that came on a quiet connection.
  struct Waiter {
    const http::Request* request = nullptr;  ///< Only compared. A later one may have the same address.
    ArrivedAt arrived;
    ArrivedAt read;
  };

  PatchBay new_bay(Id self, Machine machine) const {
    return {file_, self, std::move(machine), [this](const std::string& record) {
              if (is_unread_)
                throw std::runtime_error("nothing is saved until the saved connections have been read");
              write_private_file(config_.store, record);
            }};
  }

  /// A file that is damaged must not keep the node off the air, nor be overwritten.
  void restore() {
    const bool is_retry = std::exchange(is_unread_, false);
    if (is_retry) unreadable_.clear();
    std::error_code error;
    if (!std::filesystem::exists(config_.store, error)) return;
    try {
      const auto read = [this] { return read_text_file(config_.store); };
      bay_.restore(is_retry ? read() : read_patiently(read));
    } catch (const ReadFailure& cause) {
      is_unread_ = true;
      unreadable_ =
          fmt::format("Saved connections are not in force until their file can be read: {}", cause.what());
    } catch (const std::runtime_error& cause) {
      const std::string aside = config_.store.string() + ".unreadable";
      std::filesystem::rename(config_.store, aside, error);
      unreadable_ = fmt::format("Saved connections may have been lost, and their file is now {}: {}", aside,
                                cause.what());
      bay_.save();
    }
  }

  void handle(const http::Request& request, http::Reply reply) override {
    if (request.target == std::string(kRecordPath) + kWithNews) ask_twin_soon(has_heard_news_, "");
    if (request.target == kSentPath && is_unread_)
      return reply(refusal_response(Refusal("it cannot read its saved connections", 503)));
    if (request.target == kSentPath && !changes_.empty()) return reply(sent_response(sent_or_asked_for()));
    if (!is_accepted_change(bay_.node(), request))
      return reply(answer(bay_, view_.get()->resources, request, platform_.wall()));
    if (may_be_overtaken(request)) return reply(held_up_response());
    let_in_.push_back({read_at(request), ArrivedAt::clock::now(), stream_in(request)});
    changes_.push_back({request, std::move(reply)});
    if (changes_.size() == 1) begin_next_change();
  }

  /// A network that was down delivers it late, when its client may have made another change, here or at the
  /// twin.
  bool is_void_if_abandoned(const http::Request& request, Duration quiet) const override {
    if (quiet <= kClientsPatience || !is_accepted_change(bay_.node(), request)) return false;
    made_to_wait_.push_back({&request, request.arrived, ArrivedAt::clock::now()});
    return true;
  }

  /// Dates of arrival are too coarse to order requests that are milliseconds apart.
  ArrivedAt read_at(const http::Request& request) const {
    const auto waiter = std::ranges::find_if(made_to_wait_, [&](const Waiter& each) {
      return each.request == &request && each.arrived == request.arrived;
    });
    return waiter == made_to_wait_.end() ? ArrivedAt::clock::now() : waiter->read;
  }

  /// Requests that waited together, through a pause, come in any order. One that had to wait for a sign
  /// of its client may have been passed by a later one.
  bool may_be_overtaken(const http::Request& request) const {
    const std::string stream = stream_in(request);
    const bool was_paused = is_old(request);
    const ArrivedAt read = read_at(request);
    return std::ranges::any_of(let_in_, [&](const LetIn& other) {
      return (was_paused ? other.at > request.arrived : other.read > read) &&
             (other.stream == stream || other.stream.empty() || stream.empty());
    });
  }

  void begin_next_change() {
    neighbour_thread_.post([this] {
      // This node may have been away. A twin that is known to be silent is not waited for.
      if (twin_trouble_.get()->empty()) ask_twin("", kShortPatience);
      thread_.post([this] { ask_for_next_change(); });
    });
  }

  /// One that takes no new address waits for no other receiver, so a dead machine does not slow it.
  void ask_for_next_change() {
    const std::vector<Id> others = neighbours_of(*file_, bay_.node().id);
    // Any that is not asked counts as silent. A refusal names the first.
    Elsewhere unasked{.silent = changes_.front().silent};
    std::erase_if(unasked.silent, [&](Id id) { return !file_->nodes.contains(id); });
    const bool is_hopeless = !unasked.silent.empty();
    unasked.silent.insert(unasked.silent.end(), others.begin(), others.end());
    if (others.empty() || is_hopeless || takes_only_its_own(changes_.front().request, others))
      return make_next_change(unasked, false);
    neighbour_thread_.post([this, show = file_, self = bay_.node().id] {
      thread_.post([this, show, elsewhere = ask_neighbours(*show, self, kNeighbourPatience)] {
        if (show != file_) return ask_for_next_change();  // It may have other receivers.
        for (Change& waiting : changes_) waiting.silent = elsewhere.silent;
        make_next_change(elsewhere, true);
      });
    });
  }

  bool takes_only_its_own(const http::Request& request, std::span<const Id> others) const {
    PatchBay trial = bay_.trial();
    run_or_fail_alone([&] { answer(trial, view_.get()->resources, request, platform_.wall()); });
    return bay_.surely_owns(trial.sent(), others);
  }

  void make_next_change(const Elsewhere& elsewhere, bool has_asked) {
    const http::Request request = std::move(changes_.front().request);
    const http::Reply reply = std::move(changes_.front().reply);
    changes_.pop_front();
    if (!changes_.empty()) begin_next_change();
    if (request.arrived < followed_at_ && is_old(request)) return reply(held_up_response());
    http::Response response = http::failure_response();
    run_or_fail_alone(
        [&] { response = answer(bay_, view_.get()->resources, request, platform_.wall(), elsewhere); });
    has_changed_ = has_changed_ || response.status < 300;
    if (has_asked && response.status < 300) heard_since_ = elsewhere.sent;
    ask_twin_soon(has_news_, kWithNews);
    poll();
    reply(std::move(response));
  }

  /// Of two receivers that are asked for one address at once, one at least sees the other's request.
  std::vector<SentStream> sent_or_asked_for() const {
    std::vector<SentStream> all = bay_.sent();
    PatchBay trial = bay_.trial();
    for (const Change& change : changes_) {
      answer(trial, view_.get()->resources, change.request, platform_.wall());
      for (const SentStream& sent : trial.sent()) all.emplace_back(sent).order.reset();
    }
    return all;
  }

  /// While this receiver was away, its twin may have given an address to another stream. And a disk that has
  /// gone back may list one that another receiver has had since.
  void look_out() {
    const MonoTime asked = platform_.now();
    const bool is_back = is_held(asked);
    if (!bay_.has_connections()) return hold_.lift(asked);
    if (std::exchange(is_looking_out_, true)) return;
    has_changed_ = false;
    heard_since_.reset();
    lookout_thread_.post([this, asked, is_back, show = bay_.show(), self = bay_.node().id] {
      if (is_back) ask_twin("", kShortPatience);
      thread_.post(
          [this, asked, is_back, show, elsewhere = ask_neighbours(*show, self, kShortPatience).sent] {
            is_looking_out_ = false;
            // A change since then may have taken or booked an address that they have left, by newer answers.
            if (show == bay_.show() || has_changed_) {
              bay_.hear(heard_since_.value_or(elsewhere));
              publish();
              if (is_back) hold_.lift(asked);
            }
            if (is_held(platform_.now())) look_out();
          });
    });
  }

  bool is_held(MonoTime now) { return bay_.node().role == Role::kReceiver && hold_.is_on(now); }

  void count_refusal(std::string_view cause) override {
    spdlog::debug("NMOS turned a client away: {}", cause);
  }

  void poll() {
    bay_.poll(platform_.wall());
    publish();
    const std::optional<ShowTime> due = bay_.due();
    if (!due) return;
    timer_.expires_after(std::min(*due - platform_.wall(), kLongestWait));
    timer_.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) poll();
    });
  }

  void retry_disk() {
    if (!is_unread_ && !bay_.is_unsaved()) return;
    is_unread_ ? restore() : bay_.save();
    poll();
  }

  /// Interfaces and routes may come up after the node.
  void survey() {
    try {
      Machine machine = this_machine(bay_.machine().hosts);
      if (machine.interfaces == bay_.machine().interfaces &&
          streams_of(*file_, bay_.node().id, machine) == bay_.streams())
        return;
      bay_.reload(file_, std::move(machine));
      publish();
    } catch (const std::system_error& error) {
      spdlog::warn("{}", error.what());
    }
  }

  void publish() {
    Status status;
    bay_.report(status);
    if (!unreadable_.empty()) status.alarm("nmos_store", bay_.node().name, unreadable_);
    status_.publish(std::move(status));
    const auto before = view_.get();
    if (before->show == bay_.show()) return;
    std::set<Address> connected;
    for (const SentStream& sent :
         bay_.node().role == Role::kReceiver ? bay_.sent() : std::vector<SentStream>{}) {
      if (sent.order) connected.insert(sent.to);
    }
    hold_.addresses.publish(std::move(connected));
    if (connect_) connect_(bay_.show());
    log_changes();
    view_.publish({bay_.show(), bay_.node().id, resources_of(bay_, before->resources, platform_.wall())});
  }

  void log_changes() {
    for (const Stream& stream : bay_.streams()) {
      const Connection connection = bay_.active(stream);
      if (std::exchange(logged_[stream.key], connection.activation.time) == connection.activation.time)
        continue;
      std::string legs;
      for (std::size_t leg = 0; leg < connection.legs.size(); ++leg)
        legs += " " + (connection.is_on(leg) ? connection.legs[leg].to.to_string() : "off");
      spdlog::info("NMOS has connected {}:{}", stream.name, legs);
    }
  }

  /// A request would wait for DNS as long as that takes, and a stop for the request.
  http::Remote find_registry() {
    const http::Remote named = http::Remote::parse(registry_);
    if (named.tls || !is_host_name(named.host)) return found_registry_ = named;
    if (NameAnswer answer = ask_in_background(named.host, 1s); answer && !answer->empty())
      registry_addresses_ = *std::move(answer);
    if (registry_addresses_.empty()) throw std::runtime_error(named.host + " has no address yet");
    if (!registration_.trouble().empty()) ++registry_turn_;
    return found_registry_ = {registry_addresses_[registry_turn_ % registry_addresses_.size()].ip_string(),
                              named.port};
  }

  void register_all() {
    const auto ask = [&](const http::Request& request) {
      return http::fetch(find_registry(), request, kRequestTime);
    };
    for (bool has_more = true; has_more && !is_stopping_;) {
      const auto view = view_.get();
      const std::string& url = view->node().nmos.registry;
      if (std::exchange(registry_, url) != url) {
        registration_ = {};
        registry_addresses_.clear();
      }
      has_more = !url.empty() && registration_.step(view->resources, platform_.now(), ask);
      registry_trouble_.publish(registration_.trouble());
    }
  }

  void unregister() try {
    const MonoTime late = platform_.now() + kUnregisterTime;
    const auto ask = [&](const http::Request& request) {
      return http::fetch(found_registry_, request, kUnregisterTime);
    };
    std::exchange(registration_, {}).withdraw(ask, [&] { return platform_.now() > late; });
  } catch (const std::exception& error) {
    spdlog::warn("the NMOS registry could not be told of the stop: {}", error.what());
  }

  /// The flag keeps more than one from waiting.
  void ask_twin_soon(std::atomic<bool>& is_waiting, const char* query) {
    if (is_waiting.exchange(true)) return;
    twin_thread_.post([this, &is_waiting, query] {
      is_waiting = false;
      ask_twin(query);
    });
  }

  void ask_twin(const std::string& query = "", Duration wait = kRequestTime) {
    const auto view = view_.get();
    if (!view->node().has_twin()) return twin_trouble_.publish({});
    const Address& twin = view->show->nodes.at(view->node().twin).nmos.listen;
    try {
      std::string record =
          http::fetch({twin.ip_string(), twin.port}, {"GET", kRecordPath + query}, wait).body;
      thread_.post([this, record = std::move(record)] { follow_twin(record); });
    } catch (const std::exception& error) {
      twin_trouble_.publish(error.what());
    }
  }

  void follow_twin(const std::string& record) {
    try {
      if (bay_.follow(record, platform_.wall())) followed_at_ = ArrivedAt::clock::now();
      twin_trouble_.publish({});
    } catch (const std::exception& error) {
      twin_trouble_.publish(error.what());
    }
    poll();
  }

  const Platform& platform_;
  const NmosConfig config_;  ///< For what only a restart can change.
  ServiceThread thread_;
  ServiceThread registry_thread_;
  ServiceThread twin_thread_;
  ServiceThread neighbour_thread_;
  ServiceThread lookout_thread_;
  asio::steady_timer timer_{thread_.context()};
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_heard_news_ = false;

  ShowPtr file_;
  bool is_unread_ = false;  ///< The disk has failed to give the saved connections, which may well be whole.
  PatchBay bay_;
  std::function<void(const ShowPtr&)> connect_;
  std::string unreadable_;
  bool is_looking_out_ = false;
  bool has_changed_ = false;                               ///< By a request, since the lookout asked.
  std::optional<std::vector<SentStream>> heard_since_;     ///< For such a change.
  boost::circular_buffer<LetIn> let_in_{kMaxConnections};  ///< The last changes.
  mutable boost::circular_buffer<Waiter> made_to_wait_{kMaxConnections};
  ArrivedAt followed_at_;  ///< When the twin last had news.
  std::map<std::string, ShowTime> logged_;
  std::deque<Change> changes_;  ///< In the order that they came. The first is under way.

  std::string registry_;
  std::vector<Address> registry_addresses_;
  std::size_t registry_turn_ = 0;
  http::Remote found_registry_;
  Registration registration_;

  rtp::AddressHold hold_;
  Latest<View> view_;
  Latest<Status> status_;
  Latest<std::string> registry_trouble_;
  Latest<std::string> twin_trouble_;
};

Server::Server(ShowPtr show, HostTable hosts, Id self, const Platform& platform)
    : parts_(std::make_unique<Parts>(std::move(show), std::move(hosts), self, platform)) {}
Server::~Server() = default;

ShowPtr Server::show() const { return parts_->show(); }
rtp::AddressHold& Server::hold() const { return parts_->hold(); }
void Server::start(std::function<void(const ShowPtr&)> connect) { parts_->start(std::move(connect)); }
void Server::stop() { parts_->stop(); }
void Server::reload(const ShowPtr& show, const HostTable& hosts) { parts_->reload(show, hosts); }
void Server::report(Status& status) const { parts_->report(status); }

}  // namespace framelock::nmos
