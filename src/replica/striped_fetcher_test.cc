#include "replica/striped_fetcher.h"

#include <gtest/gtest.h>

#include <future>
#include <mutex>

#include "http/server.h"

namespace zenith {
namespace {

std::unique_ptr<HttpServer> StartServer(HttpHandler handler) {
  HttpServerOptions options;
  options.listen_address = {"127.0.0.1", 0};
  return HttpServer::Start(options, std::move(handler)).value();
}

void SendContent(const HttpResponder& responder, std::string content) {
  HttpResponse response;
  response.body = HttpBody::FromString(std::move(content));
  responder.Send(std::move(response));
}

TEST(StripedFetcherTest, AsksAnotherSourceWhileOneIsBusy) {
  std::promise<HttpResponder> held;
  std::once_flag hold_flag;
  const auto busy = StartServer([&](const HttpRequest&, const HttpResponder& responder) {
    std::call_once(hold_flag, [&] { held.set_value(responder); });
  });
  const auto idle = StartServer(
      [](const HttpRequest&, const HttpResponder& responder) { SendContent(responder, "second"); });
  const auto fetcher = StripedFetcher::Create({busy->url(), idle->url()}, 4).value();
  const auto first =
      std::async(std::launch::async, [&] { return fetcher->GetObject(MakeObjectRef("first")); });
  const HttpResponder responder = held.get_future().get();
  EXPECT_EQ(fetcher->GetObject(MakeObjectRef("second")).value_or(""), "second");
  fetcher->Stop();
}

TEST(StripedFetcherTest, SkipsASourceThatHasFailed) {
  const auto empty = StartServer([](const HttpRequest&, const HttpResponder& responder) {
    responder.Send(MakeTextResponse(404, "no object"));
  });
  const auto full = StartServer(
      [](const HttpRequest&, const HttpResponder& responder) { SendContent(responder, "data"); });
  const auto fetcher = StripedFetcher::Create({empty->url(), full->url()}, 4).value();
  EXPECT_FALSE(fetcher->GetObject(MakeObjectRef("data")).ok());
  EXPECT_EQ(fetcher->GetObject(MakeObjectRef("data")).value_or(""), "data");
}

}  // namespace
}  // namespace zenith
