/** Customers on plans, and the checks of what they are told. */
@NullMarked
package io.tallyhall.simulation.customers;

import org.jspecify.annotations.NullMarked;
