package io.tallyhall.api;

import java.util.List;

/** Every plan, by name. */
public record PlanList(List<PlanView> plans) implements Answer.OfCustomers {}
